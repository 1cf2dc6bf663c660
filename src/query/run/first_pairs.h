#pragma once

#include <absl/container/flat_hash_set.h>

#include "partial/flat_tally.h"
#include "sandbox/columns.h"

namespace th::query {

// Tells the first row of a partition that has a value in a group from the later ones. One thread.
class FirstPairs {
 public:
  FirstPairs(abi::KeyKind groups, abi::KeyKind values) : groups_({.key_kind = groups}), values_({.key_kind = values}) {}

  // Sets `firsts` to 1 or 0 for each value. `entries` has its place in `groups`, which is empty if there is only one.
  void mark(std::span<const std::int64_t> groups, std::span<const std::uint16_t> entries,
            std::span<const std::int64_t> values, std::span<const std::uint16_t> places, const EmittedTexts& texts,
            std::int64_t* firsts) {
    const std::span<const std::uint32_t> of_values = number(values_, values, places, texts);
    const std::span<const std::uint32_t> of_groups =
        groups.empty() ? std::span<const std::uint32_t>() : number(groups_, groups, entries, texts);
    latest_.resize(values_.size(), kNone);
    for (std::size_t at = 0; at < values.size(); ++at) {
      const std::uint32_t group = groups.empty() ? 0 : of_groups[at];
      // Most values come in one group only, and never reach the set.
      std::uint32_t& latest = latest_[of_values[at]];
      const std::uint64_t value = std::uint64_t{of_values[at]} << 32;
      firsts[at] = latest == kNone || (latest != group && !earlier_.contains(value | group)) ? 1 : 0;
      if (latest != kNone && latest != group) earlier_.insert(value | latest);
      latest = group;
    }
  }

  std::uint64_t size_bytes() const {
    return groups_.size_bytes() + values_.size_bytes() + 4 * latest_.capacity() + 9 * earlier_.capacity();
  }

 private:
  static constexpr std::uint32_t kNone = UINT32_MAX;

  static std::span<const std::uint32_t> number(FlatTally& tally, std::span<const std::int64_t> keys,
                                               std::span<const std::uint16_t> entries, const EmittedTexts& texts) {
    const auto text_of = [&](std::int64_t code) { return texts[code]; };
    const CodedTexts coded{keys, texts.size(), text_of, texts.edition(), texts.lasting_codes()};
    tally.keys().kind() == abi::KeyKind::integer ? tally.enter(keys) : tally.enter(coded);
    return tally.numbers_of(entries, entries.size() == keys.size());
  }

  FlatTally groups_;
  FlatTally values_;
  std::vector<std::uint32_t> latest_;           // By value: the group of its last row.
  absl::flat_hash_set<std::uint64_t> earlier_;  // Its other groups.
};

}  // namespace th::query
