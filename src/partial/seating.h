#pragma once

#include "partial/bucket_bounds.h"
#include "partial/key_set.h"

namespace th {

// A roster's keys, or their tokens, in a table that is searched without a branch, since whether a row's key is there is
// a coin toss. It serves the commonest top, which has one sum for each key, at a third of the general way's cost.
// Immutable.
class Seating {
 public:
  // The sums of some keys, in the order of their numbers.
  struct Sums {
    void write(TallyWriter& out, const abi::TallyHeader& header, const KeySet& keys) const {
      keys.write(out, header, 1, numbers);
      out.column(abi::Merge::sum, values.size(), [this](std::size_t row) { return values[row]; });
    }

    TallyRows numbers;
    std::vector<std::int64_t> values;
  };

  // Running sums of the seated keys, and of the other keys' positive values by bucket. The seating outlives it.
  class Cells {
   public:
    // `buckets` is a power of two.
    Cells(const Seating& seating, std::size_t buckets) : seating_(seating), cells_(seating.keys_.size() + buckets, 0) {}

    // The keys may repeat. False, with nothing added, if there are no seats or a sum might not fit 64 bits.
    bool add(std::span<const std::int64_t> keys, std::span<const std::int64_t> values);
    // Once. Keys of a later edition go to `rest` as well. A sum of zero is left out, as every ceiling covers it.
    Sums finish(std::span<const std::uint32_t> editions, std::uint32_t edition, BucketBounds::Sum& rest);

   private:
    friend Seating;

    const Seating& seating_;
    std::vector<std::uint64_t> cells_;  // One for each seat, then one for each bucket.
    Int128 most_ = 0;                   // Of the magnitudes of all values together.
  };

  // Whether the tally has integer keys, and nothing but one sum of up to 64 bits for each.
  static bool suits(const abi::TallyView& tally);

  Seating() = default;
  // The keys are numbered by their places in the list. Of equal ones, at most one is ever found.
  explicit Seating(std::span<const std::int64_t> keys);

  // The number of the key to whose sum Cells would add this one's values, if any.
  std::optional<std::uint32_t> number_of(std::int64_t key) const;

  // The terms through Cells. Nothing, with `rest` unchanged, if they are of another kind or too large for those.
  std::optional<Sums> add_up(std::span<const abi::TallyView* const> terms, std::span<const std::uint32_t> editions,
                             std::uint32_t edition, BucketBounds::Sum& rest) const;

 private:
  bool seat(std::span<const std::int64_t> keys, std::size_t seats);

  std::vector<std::int64_t> keys_;      // By seat. A key has one of two, and a vacant one holds a key that has neither.
  std::vector<std::uint32_t> seats_;    // By number.
  std::vector<std::uint32_t> numbers_;  // By seat.
};

}  // namespace th
