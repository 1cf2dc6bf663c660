#include "cli/develop/toolchain.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstdlib>

#include "cli/develop/definitions.h"
#include "os/child_process.h"
#include "os/local_files.h"
#include "os/posix_files.h"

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

// What the compiler makes of one file when `steps` stop it before linking.
Result<std::string> translate(const std::string& source, const std::vector<std::string>& steps,
                              const fs::path& scratch_file, const std::vector<std::string>& more_flags) {
  const fs::path sdk = TH_TRY(sdk_folder());
  const std::string flags = TH_TRY(read_local_file(sdk / "flags.txt"));
  std::vector<std::string> command = absl::StrSplit(flags, '\n', absl::SkipEmpty());
  std::erase_if(command, [](const std::string& flag) {
    return flag.starts_with("-mexec-model") || flag.starts_with("-Wl,");  // Only for linking.
  });
  command.insert(command.begin(), {compiler(), "-isystem", sdk / "include", "-o", scratch_file, source});
  command.insert(command.end(), steps.begin(), steps.end());
  command.insert(command.end(), more_flags.begin(), more_flags.end());
  const absl::Cleanup remove = [&] {
    std::error_code ignored;
    fs::remove(scratch_file, ignored);
  };
  TH_TRY(run(std::move(command)));
  return read_local_file(scratch_file);
}

Result<> check_definitions(const std::vector<std::string>& sources, const std::vector<std::string>& more_flags) {
  const fs::path scratch = TH_TRY(make_scratch_folder());
  const absl::Cleanup remove = [&] { fs::remove_all(scratch); };
  Definitions definitions(TH_TRY(sdk_folder()) / "include/tallyhost");
  const std::vector<std::string> steps{"-w", "-S", "-emit-llvm", "-O0", "-g", "-fstandalone-debug"};
  for (const std::string& source : sources) {
    const std::string assembly = TH_TRY(translate(source, steps, scratch / "definitions.ll", more_flags));
    TH_TRY(definitions.add(assembly));
  }
  return {};
}

}  // namespace

Result<fs::path> sdk_folder() {
  fs::path sdk = install_folder() / "sdk";
  if (!fs::exists(sdk / "flags.txt")) return fail(Code::not_found, "no_sdk", "the SDK is not at {}", sdk.string());
  return sdk;
}

Result<fs::path> make_scratch_folder() {
  std::string scratch = fs::temp_directory_path() / "tallyhost-build-XXXXXX";
  if (mkdtemp(scratch.data()) == nullptr) return system_failure("create", scratch, errno);
  return scratch;
}

std::string service_name(const fs::path& folder) { return fs::canonical(folder).filename(); }

Result<> build_service(const fs::path& folder, const fs::path& output, const std::vector<std::string>& more_flags) {
  const fs::path sdk = TH_TRY(sdk_folder());
  const std::vector<std::string> sources = TH_TRY(sources_in(folder));
  if (sources.size() > 1) TH_TRY(check_definitions(sources, more_flags));
  std::vector<std::string> command{compiler(), "@" + (sdk / "flags.txt").string(), "-isystem", sdk / "include", "-o",
                                   output};
  command.insert(command.end(), more_flags.begin(), more_flags.end());
  command.insert(command.end(), sources.begin(), sources.end());
  return run(std::move(command));
}

Result<std::string> preprocess_service(const fs::path& folder, const fs::path& scratch_file,
                                       const std::vector<std::string>& more_flags) {
  const std::vector<std::string> sources = TH_TRY(sources_in(folder));
  std::string text;
  for (const std::string& source : sources) text += TH_TRY(translate(source, {"-w", "-E"}, scratch_file, more_flags));
  return text;
}

}  // namespace th::develop
