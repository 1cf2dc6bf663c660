#include "results/earlier_ranges.h"

#include "replica/cleared_ranges.h"
#include "results/records.h"

namespace th::results {
namespace {

constexpr std::uint32_t kFirstFormatWithMarks = 3;
// Above the keys of every group, and the marks.
constexpr std::string_view kMarked = "\x80";

}  // namespace

Result<> mark_earlier_ranges(KeyValueStore& store) {
  if (TH_TRY(store.get(kMarked)) || store.size().stored_bytes == 0) return {};
  for (std::uint32_t number = 0; number < kResultGroups; ++number) {
    const auto format = TH_TRY(get_record<std::uint32_t>(store, Keys(result_group(number)).origin()));
    if (format >= kFirstFormatWithMarks) return {};
  }
  for (std::uint32_t number = 0; number < kResultGroups; ++number)
    TH_TRY(replica::mark_range(store, Keys(result_group(number)).begin()));
  return store.write({{Bytes(kMarked), Bytes()}});
}

}  // namespace th::results
