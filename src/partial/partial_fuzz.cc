// Input: two guest outputs and a question, separated by "||". Whatever they are, nothing may crash or run away.

#include <absl/strings/str_split.h>

#include "base/check.h"
#include "partial/test_tallies.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace th;
  std::vector<Bytes> parts = absl::StrSplit(Bytes(reinterpret_cast<const char*>(data), size), absl::MaxSplits("||", 2));
  parts.resize(3);
  const th::abi::Budget budget{.keys = 4096, .partial_bytes = 1_MiB, .call_bytes = 4096};

  const Result<Settled> settled = testing::settle_outputs(std::array{parts[0], parts[1], parts[0]}, budget);
  TH_CHECK(!settled || read_tallies(settled->partial));

  Partial partial;
  if (partial.add(parts[0], budget) && partial.add(parts[1], budget)) {
    const Result<Disclosure> told = std::move(partial).disclose(100, budget);
    if (told && told->kept) std::ignore = told->kept->answer(parts[2]);
  }
  return 0;
}
