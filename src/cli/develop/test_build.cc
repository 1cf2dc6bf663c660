#include "cli/develop/test_build.h"

#include <absl/cleanup/cleanup.h>

#include "cli/develop/build_cache.h"
#include "cli/develop/toolchain.h"
#include "os/disk/local_files.h"
#include "os/process/process_compiler.h"

namespace th::develop {

Result<std::shared_ptr<const Program>> build_for_test(const std::filesystem::path& folder) {
  const std::filesystem::path scratch = TH_TRY(make_scratch_folder());
  const absl::Cleanup remove = [&] { std::filesystem::remove_all(scratch); };
  const GuestCompiler compiler =
      TH_TRY(GuestCompiler::open(TH_TRY(sdk_folder()), {"--include=tallyhost/detail/shows_partials.h"}, scratch));
  TH_TRY(build_service(folder, scratch / "service.wasm", compiler, scratch));
  const std::string wasm = TH_TRY(read_local_file(scratch / "service.wasm"));

  const BuildCache cache("test-builds");
  BuildKey key;
  key.add(wasm).add(compiler.version()).add(TH_TRY(read_local_file(ProcessCompiler::installed_tool())));
  if (const std::optional<Bytes> kept = cache.recall(key)) return Program::load(*kept);
  const Limits limits;
  ProcessCompiler translator(limits, scratch / "native");
  translator.spread_over(compilers_at_once());
  const Bytes native = TH_TRY(translator.compile(wasm));
  cache.keep(key, native);
  return Program::load(native);
}

}  // namespace th::develop
