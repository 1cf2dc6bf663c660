#include "cli/develop/toolchain.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "os/child_process.h"
#include "os/local_files.h"

namespace th::develop {
namespace {

namespace fs = std::filesystem;

fs::path install_folder() { return fs::read_symlink("/proc/self/exe").parent_path().parent_path(); }

std::string compiler() {
  const fs::path bundled = install_folder() / "toolchain/bin/clang++-19";
  return fs::exists(bundled) ? bundled.string() : "clang++-19";
}

Result<std::vector<std::string>> sources_in(const fs::path& folder) {
  if (!fs::is_directory(folder)) {
    return fail(Code::bad_request, "usage", "{} is not a folder; `tallyhost new NAME` makes one", folder.string());
  }
  std::vector<std::string> sources;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    // The leading "./" keeps a name that starts with "-" or "@" from being read as a flag.
    if (file.extension() == ".cc" || file.extension() == ".cpp") sources.push_back(fs::path(".") / file);
  }
  if (sources.empty()) return fail(Code::bad_request, "usage", "{} holds no .cc file", folder.string());
  std::ranges::sort(sources);
  return sources;
}

Result<> run(std::vector<std::string> command) {
  const int status = await_child(TH_TRY(start_child(std::move(command))));
  if (status != 0) return fail(Code::bad_request, "compile_failed", "the service did not compile");
  return {};
}

}  // namespace

Result<fs::path> sdk_folder() {
  fs::path sdk = install_folder() / "sdk";
  if (!fs::exists(sdk / "flags.txt")) return fail(Code::not_found, "no_sdk", "the SDK is not at {}", sdk.string());
  return sdk;
}

std::string service_name(const fs::path& folder) { return fs::canonical(folder).filename(); }

Result<> build_service(const fs::path& folder, const fs::path& output, const std::vector<std::string>& more_flags) {
  const fs::path sdk = TH_TRY(sdk_folder());
  const std::vector<std::string> sources = TH_TRY(sources_in(folder));
  std::vector<std::string> command{compiler(), "@" + (sdk / "flags.txt").string(), "-isystem", sdk / "include", "-o",
                                   output};
  command.insert(command.end(), more_flags.begin(), more_flags.end());
  command.insert(command.end(), sources.begin(), sources.end());
  return run(std::move(command));
}

Result<std::string> preprocess_service(const fs::path& folder, const fs::path& scratch_file,
                                       const std::vector<std::string>& more_flags) {
  const fs::path sdk = TH_TRY(sdk_folder());
  const std::string flags = TH_TRY(read_local_file(sdk / "flags.txt"));
  std::vector<std::string> command = absl::StrSplit(flags, '\n', absl::SkipEmpty());
  std::erase_if(command,
                [](const std::string& flag) { return flag.starts_with("-mexec-model"); });  // Only for linking.
  command.insert(command.begin(), {compiler(), "-E", "-isystem", sdk / "include", "-o", scratch_file});
  command.insert(command.end(), more_flags.begin(), more_flags.end());
  command.emplace_back("-w");
  const std::vector<std::string> sources = TH_TRY(sources_in(folder));
  std::string text;
  for (const std::string& source : sources) {
    command.push_back(source);
    TH_TRY(run(command));
    command.pop_back();
    text += TH_TRY(read_local_file(scratch_file));
  }
  return text;
}

}  // namespace th::develop
