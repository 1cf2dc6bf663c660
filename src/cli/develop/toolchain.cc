#include "cli/develop/toolchain.h"

#include <absl/cleanup/cleanup.h>
#include <sched.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <thread>

#include "cli/develop/definitions.h"
#include "os/disk/local_files.h"
#include "os/disk/posix_files.h"

namespace th::develop {
namespace {

namespace fs = std::filesystem;

// A compiler takes about half a GiB.
constexpr std::size_t kMostCompilers = 8;

fs::path install_folder() { return fs::read_symlink("/proc/self/exe").parent_path().parent_path(); }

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

// Calls `step` with each number below `count`, on several threads, and starts no more once one has failed.
Result<> in_parallel(std::size_t count, const std::function<Result<>(std::size_t)>& step) {
  std::vector<Result<>> outcomes(count);
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t i = next++; i < count; i = next++) {
      outcomes[i] = step(i);
      if (!outcomes[i]) next = count;
    }
  };
  const std::size_t threads = std::min(count, compilers_at_once());
  std::vector<std::jthread> others;
  for (std::size_t i = 1; i < threads; ++i) others.emplace_back(work);
  work();
  others.clear();
  for (Result<>& outcome : outcomes) TH_TRY(std::move(outcome));
  return {};
}

std::optional<BuildKey> joined(const std::vector<std::optional<BuildKey>>& keys) {
  BuildKey all;
  // The verdict is this program's own.
  all.add(fmt::format("{}", fs::last_write_time("/proc/self/exe").time_since_epoch().count()));
  for (const std::optional<BuildKey>& key : keys) {
    if (!key) return std::nullopt;
    all.add(key->name());
  }
  return all;
}

Result<> check_definitions(const std::vector<std::string>& sources, const std::optional<BuildKey>& key,
                           const GuestCompiler& compiler, const fs::path& scratch) {
  const BuildCache passed("objects");
  if (sources.size() == 1 || (key && passed.recall(*key))) return {};
  std::vector<std::string> assemblies(sources.size());
  TH_TRY(in_parallel(sources.size(), [&](std::size_t i) -> Result<> {
    const GuestCompiler::Words arguments{sources[i], "-w", "-S", "-emit-llvm", "-O0", "-g", "-fstandalone-debug"};
    assemblies[i] = TH_TRY(compiler.run(arguments, scratch / fmt::format("{}.ll", i))).output;
    return {};
  }));
  Definitions definitions(TH_TRY(sdk_folder()) / "include/tallyhost");
  for (const std::string& assembly : assemblies) TH_TRY(definitions.add(assembly));
  if (key) passed.keep(*key, "");
  return {};
}

}  // namespace

std::size_t compilers_at_once() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? std::min<std::size_t>(CPU_COUNT(&cores), kMostCompilers)
                                                          : 1;
}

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

Result<> build_service(const fs::path& folder, const fs::path& output) {
  const fs::path scratch = TH_TRY(make_scratch_folder());
  const absl::Cleanup remove = [&] { fs::remove_all(scratch); };
  return build_service(folder, output, TH_TRY(GuestCompiler::open(TH_TRY(sdk_folder()), {}, scratch)), scratch);
}

Result<> build_service(const fs::path& folder, const fs::path& output, const GuestCompiler& compiler,
                       const fs::path& scratch) {
  const std::vector<std::string> sources = TH_TRY(sources_in(folder));
  std::vector<std::string> objects(sources.size());
  std::vector<std::optional<BuildKey>> keys(sources.size());
  const bool shares_code = std::ranges::any_of(
      sources, [](const std::string& source) { return starts_with_sdk(read_local_file(source).value_or("")); });
  if (shares_code) objects.push_back(scratch / "common.o");
  TH_TRY(in_parallel(sources.size() + (shares_code ? 2 : 0), [&](std::size_t i) -> Result<> {
    if (i == sources.size()) return compiler.precompile_sdk();
    if (i > sources.size()) return compiler.compile_common_code(objects.back());
    objects[i] = scratch / fmt::format("{}.o", i);
    keys[i] = TH_TRY(compiler.compile(sources[i], objects[i]));
    return {};
  }));
  TH_TRY(check_definitions(sources, joined(keys), compiler, scratch));
  return compiler.link(objects, output);
}

}  // namespace th::develop
