#pragma once

// The inner loop of a Seating, picked at run time for the CPU. Whether a row's key has a seat is a coin toss, and
// compilers turn scalar selects into branches.

#include <cstdint>
#include <span>

#include "partial/bucket_bounds.h"
#include "tallyhost/detail/key_index.h"

namespace th {

// The two seats and the bucket of a key. The counts are powers of two, of at most 2^16.
struct Spot {
  static constexpr int kFirstShift = 48;
  static constexpr int kSecondShift = BucketBounds::kHashShift;

  explicit Spot(std::int64_t key) : hash(tallyhost::detail::QuickHash{}(key)) {}

  std::size_t first(std::size_t seats) const { return (hash >> kFirstShift) & (seats - 1); }
  std::size_t second(std::size_t seats) const { return (hash >> kSecondShift) & (seats - 1); }
  std::size_t bucket(std::size_t buckets) const { return BucketBounds::bucket_of(hash, buckets); }

  std::uint64_t hash;
};

// Adds each value to the cell of its key's seat, or else to that of its bucket if it is positive. `seated` has the key
// of each seat, and `cells` a sum for each seat and then for each bucket. They may wrap around.
void add_by_seat(std::span<const std::int64_t> seated, std::span<const std::int64_t> keys,
                 std::span<const std::int64_t> values, std::span<std::uint64_t> cells);
// At least the sum of their absolute values.
Int128 magnitude_of(std::span<const std::int64_t> values);

// Both, for a tally that suits a Seating.
Int128 add_by_seat(std::span<const std::int64_t> seated, const abi::TallyView& tally, std::span<std::uint64_t> cells);

}  // namespace th
