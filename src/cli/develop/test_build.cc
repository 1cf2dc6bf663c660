#include "cli/develop/test_build.h"

#include <absl/cleanup/cleanup.h>

#include <cstdlib>
#include <map>

#include "base/hash.h"
#include "cli/develop/toolchain.h"
#include "os/local_files.h"
#include "os/posix_files.h"
#include "os/process_compiler.h"

namespace th::develop {
namespace {

namespace fs = std::filesystem;

constexpr const char* kShowPartials = "-DTH_SHOW_PARTIALS";
constexpr std::size_t kKeptBuilds = 8;
constexpr std::uint32_t kCacheFormat = 1;

std::optional<fs::path> cache_folder() {
  for (const auto& [variable, below] : {std::pair("XDG_CACHE_HOME", "."), std::pair("HOME", ".cache")}) {
    const char* const value = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe): never set here.
    if (value != nullptr && *value == '/') return fs::path(value) / below / "tallyhost/test-builds";
  }
  return std::nullopt;
}

// Names all that the native code follows from: the source with every header, the flags, and our own compiler.
Result<std::string> name_of_build(const fs::path& folder, const fs::path& scratch) {
  std::string inputs = TH_TRY(preprocess_service(folder, scratch / "source.ii", {kShowPartials}));
  inputs += TH_TRY(read_local_file(TH_TRY(sdk_folder()) / "flags.txt"));
  inputs += TH_TRY(read_local_file(ProcessCompiler::installed_tool()));
  return to_hex(sha256(inputs));
}

// Failing to keep a build costs only time.
void keep(const fs::path& cache, const std::string& name, std::string_view native) {
  std::error_code ignored;
  fs::create_directories(cache, ignored);
  std::multimap<fs::file_time_type, fs::path> by_age;
  for (const auto& entry : fs::directory_iterator(cache, ignored))
    by_age.emplace(entry.last_write_time(ignored), entry);
  for (; by_age.size() >= kKeptBuilds; by_age.erase(by_age.begin())) fs::remove(by_age.begin()->second, ignored);
  PosixFiles files(cache);
  std::ignore = write_sealed(files, name, kCacheFormat, native);
}

Result<Bytes> compile(const fs::path& folder, const fs::path& scratch) {
  const fs::path wasm = scratch / "service.wasm";
  TH_TRY(build_service(folder, wasm, {kShowPartials}));
  const Limits limits;
  return ProcessCompiler(limits, scratch / "native").compile(TH_TRY(read_local_file(wasm)));
}

Result<Bytes> recall_or_compile(const fs::path& folder, const fs::path& scratch) {
  const std::optional<fs::path> cache = cache_folder();
  if (!cache) return compile(folder, scratch);
  const std::string name = TH_TRY(name_of_build(folder, scratch));
  PosixFiles files(*cache);
  if (Result<Bytes> kept = read_sealed(files, name, kCacheFormat)) return kept;
  Bytes native = TH_TRY(compile(folder, scratch));
  // The source may have been edited meanwhile.
  if (name_of_build(folder, scratch).value_or("") == name) keep(*cache, name, native);
  return native;
}

}  // namespace

Result<std::shared_ptr<const Program>> build_for_test(const fs::path& folder) {
  const fs::path scratch = TH_TRY(make_scratch_folder());
  const absl::Cleanup remove = [&] { fs::remove_all(scratch); };
  return Program::load(TH_TRY(recall_or_compile(folder, scratch)));
}

}  // namespace th::develop
