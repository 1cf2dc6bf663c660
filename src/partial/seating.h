#pragma once

#include "partial/bucket_bounds.h"

namespace th {

// A roster's integer keys in a table that is searched without a branch, since whether a row's key is there is a coin
// toss. It serves the commonest top, which has one sum for each key, at a third of the general way's cost. Immutable.
class Seating {
 public:
  // The sums of some keys, in the order of their numbers.
  struct Sums {
    std::vector<std::int64_t> keys;
    std::vector<std::int64_t> values;
  };

  Seating() = default;
  // The keys are distinct, and numbered by their places in the list.
  explicit Seating(std::span<const std::int64_t> keys);

  // Adds up the terms, which may repeat keys. Keys that have no seat or a later edition go to `rest`. Nothing, with
  // `rest` unchanged, if the terms are of another kind or their sums might not fit 64 bits.
  std::optional<Sums> add_up(std::span<const abi::TallyView* const> terms, std::span<const std::uint32_t> editions,
                             std::uint32_t edition, BucketBounds::Sum& rest) const;

 private:
  bool seat(std::span<const std::int64_t> keys, std::size_t seats);
  std::int64_t tally(const abi::TallyView& term, std::span<std::uint64_t> cells, std::span<std::uint8_t> met) const;

  std::vector<std::int64_t> keys_;    // By seat. A key has one of two, and a vacant one holds a key that has neither.
  std::vector<std::uint32_t> seats_;  // By number.
};

}  // namespace th
