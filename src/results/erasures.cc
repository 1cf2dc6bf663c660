#include "results/erasures.h"

#include "results/records.h"

namespace th::results {

// The marks are read before the flush, which so takes the tombstones of them all to the files.
Result<> finish_erasures(KeyValueStore& store) {
  std::vector<KeyValueStore::Change> marks;
  std::vector<Bytes> erased;
  for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal) {
    const Keys keys(result_group(ordinal));
    TH_TRY(store.scan(keys.erasures_begin(), keys.erasures_end(), [&](std::string_view key, auto /*value*/) {
      marks.push_back({Bytes(key), std::nullopt});
      erased.emplace_back(key.substr(keys.erasures_begin().size()));
      return true;
    }));
  }
  if (marks.empty()) return {};
  TH_TRY(store.flush());
  TH_TRY(store.forget_history(erased));
  return store.write(marks);
}

}  // namespace th::results
