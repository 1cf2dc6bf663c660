// Reads any text as a commit of a Delta table.

#include "base/check.h"
#include "cli/load/delta_log.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {  // NOLINT(readability-identifier-naming)
  const std::string text(data, size);
  for (const char* start : {"", R"({"add":)", R"({"add":{"path":"a","partitionValues":)", R"({"remove":{"path":)"}) {
    const auto commit = th::load::DeltaCommit::parse(start + text);
    if (!commit || commit->deletes) continue;
    for (const auto& [name, partition] : commit->appended) TH_CHECK(!name.starts_with('/') && !name.starts_with("../"));
  }
  return 0;
}
