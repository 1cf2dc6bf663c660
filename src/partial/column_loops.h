#pragma once

// Loops over a whole column, picked at run time for the CPU's vectors.

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "partial/tallies.h"

namespace th {

struct Extremes {
  std::int64_t lowest;
  std::int64_t highest;
};

// There is at least one value.
Extremes extremes_of(std::span<const std::int64_t> values);
// At least the sum of their absolute values. There is at least one.
inline __int128 magnitude_of(Extremes extremes, std::size_t count) {
  return std::max(-__int128{extremes.lowest}, __int128{extremes.highest}) * count;
}
inline __int128 magnitude_of(std::span<const std::int64_t> values) {
  return magnitude_of(extremes_of(values), values.size());
}

// It wraps around.
std::int64_t sum_of(std::span<const std::int64_t> values);
// Beyond this many groups, comparing each value's with all of them takes longer than adding to a sum in memory.
inline constexpr std::size_t kMostComparedGroups = 8;
// Element g is the sum of the values whose group is base + g. There are `count` groups, and no sum may overflow.
std::array<std::int64_t, kMostComparedGroups> sums_by_group(std::span<const std::int64_t> groups, std::int64_t base,
                                                            std::size_t count, std::span<const std::int64_t> values);
// The same if each value is 1.
std::array<std::int64_t, kMostComparedGroups> counts_by_group(std::span<const std::int64_t> groups, std::int64_t base);
// Bit i is set if some value is base + i. All are less than 64 above the base.
std::uint64_t bits_of(std::span<const std::int64_t> values, std::int64_t base);
// Whether they are 0, 1, 2 and so on.
bool count_up(std::span<const std::uint16_t> numbers);

struct Weights {
  double first;
  double second;
  double threshold;
  double least_second;
};
// Bit i is set if the weighted sum of row begin + i is above the threshold or within rounding of it, or if its second
// value is below the least. There are at most 64 rows, of values that fit 64 bits.
std::uint64_t may_outweigh(const Weights& weights, const abi::Ints& firsts, const abi::Ints& seconds, std::size_t begin,
                           std::size_t rows);

}  // namespace th
