#include "partial/column_loops.h"

// Highway compiles the part of this file in HWY_NAMESPACE once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "partial/column_loops.cc"
#include <hwy/foreach_target.h>
// The order of these two matters.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace th::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

Extremes find_extremes(std::span<const std::int64_t> values) {
  std::int64_t lowest = INT64_MAX;
  std::int64_t highest = INT64_MIN;
  for (const std::int64_t value : values) {
    lowest = value < lowest ? value : lowest;
    highest = value > highest ? value : highest;
  }
  return {lowest, highest};
}

std::int64_t find_sum(std::span<const std::int64_t> values) {
  std::uint64_t sum = 0;
  for (const std::int64_t value : values) sum += static_cast<std::uint64_t>(value);
  return static_cast<std::int64_t>(sum);
}

using GroupSums = std::array<std::int64_t, kMostComparedGroups>;

template <std::size_t... Group>
GroupSums sum_each(std::span<const std::int64_t> groups, std::int64_t base, const std::int64_t* values,
                   std::index_sequence<Group...> /*all*/) {
  const hn::ScalableTag<std::int64_t> lanes;
  std::array sums{((void)Group, hn::Zero(lanes))...};
  std::size_t at = 0;
  for (; at + hn::Lanes(lanes) <= groups.size(); at += hn::Lanes(lanes)) {
    const auto group = hn::Sub(hn::LoadU(lanes, &groups[at]), hn::Set(lanes, base));
    const auto value = hn::LoadU(lanes, values + at);
    ((sums[Group] = hn::Add(sums[Group], hn::IfThenElseZero(hn::Eq(group, hn::Set(lanes, Group)), value))), ...);
  }
  GroupSums all{hn::GetLane(hn::SumOfLanes(lanes, sums[Group]))...};
  for (; at < groups.size(); ++at) all[groups[at] - base] += values[at];
  return all;
}

GroupSums find_group_sums(std::span<const std::int64_t> groups, std::int64_t base, std::size_t count,
                          const std::int64_t* values) {
  if (count <= 2) return sum_each(groups, base, values, std::make_index_sequence<2>());
  if (count <= 5) return sum_each(groups, base, values, std::make_index_sequence<5>());
  return sum_each(groups, base, values, std::make_index_sequence<kMostComparedGroups>());
}

// One word counts all groups at once, in a byte for each.
GroupSums find_group_counts(std::span<const std::int64_t> groups, std::int64_t base) {
  constexpr std::size_t kMostCounted = 240;
  GroupSums counts{};
  for (std::size_t first = 0; first < groups.size(); first += kMostCounted) {
    std::uint64_t bytes = 0;
    for (const std::int64_t group : groups.subspan(first, std::min(kMostCounted, groups.size() - first)))
      bytes += std::uint64_t{1} << (group - base) * 8;
    for (std::size_t group = 0; group < counts.size(); ++group) counts[group] += (bytes >> group * 8) & UINT8_MAX;
  }
  return counts;
}

std::uint64_t find_bits(std::span<const std::int64_t> values, std::int64_t base) {
  std::uint64_t bits = 0;
  for (const std::int64_t value : values) bits |= std::uint64_t{1} << (value - base);
  return bits;
}

bool test_counting(std::span<const std::uint16_t> numbers) {
  std::uint16_t differences = 0;
  std::uint16_t expected = 0;
  for (const std::uint16_t number : numbers) differences |= number ^ expected++;
  return differences == 0;
}

template <class Stored>
HWY_INLINE void widen_each(const char* bytes, std::size_t count, double* __restrict out) {
  for (std::size_t i = 0; i < count; ++i) {
    Stored value = 0;
    __builtin_memcpy(&value, bytes + i * sizeof value, sizeof value);
    out[i] = static_cast<double>(value);
  }
}

HWY_INLINE void widen(const abi::Ints& ints, std::size_t begin, std::size_t count, double* out) {
  const char* const bytes = ints.bytes().data() + begin * ints.width();
  if (ints.width() == 1) return widen_each<std::int8_t>(bytes, count, out);
  if (ints.width() == 2) return widen_each<std::int16_t>(bytes, count, out);
  ints.width() == 4 ? widen_each<std::int32_t>(bytes, count, out) : widen_each<std::int64_t>(bytes, count, out);
}

std::uint64_t weigh_rows(const Weights& weights, const abi::Ints& firsts, const abi::Ints& seconds, std::size_t begin,
                         std::size_t rows) {
  constexpr double kMargin = 0x1p-40;  // Far above the rounding of doubles.
  std::array<double, 64> first;
  std::array<double, 64> second;
  widen(firsts, begin, rows, first.data());
  widen(seconds, begin, rows, second.data());
  const double threshold = weights.threshold - __builtin_fabs(weights.threshold) * kMargin;
  std::uint64_t bits = 0;
  for (std::size_t i = 0; i < rows; ++i) {
    const double a = weights.first * first[i];
    const double b = weights.second * second[i];
    const bool is_above = a + b + (__builtin_fabs(a) + __builtin_fabs(b)) * kMargin > threshold;
    bits |= (std::uint64_t{is_above} | std::uint64_t{second[i] < weights.least_second}) << i;
  }
  return bits;
}

}  // namespace th::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace th {
namespace {

HWY_EXPORT(find_extremes);
HWY_EXPORT(find_sum);
HWY_EXPORT(find_group_sums);
HWY_EXPORT(find_group_counts);
HWY_EXPORT(find_bits);
HWY_EXPORT(test_counting);
HWY_EXPORT(weigh_rows);

}  // namespace

Extremes extremes_of(std::span<const std::int64_t> values) { return HWY_DYNAMIC_DISPATCH(find_extremes)(values); }

std::int64_t sum_of(std::span<const std::int64_t> values) { return HWY_DYNAMIC_DISPATCH(find_sum)(values); }

std::array<std::int64_t, kMostComparedGroups> sums_by_group(std::span<const std::int64_t> groups, std::int64_t base,
                                                            std::size_t count, std::span<const std::int64_t> values) {
  return HWY_DYNAMIC_DISPATCH(find_group_sums)(groups, base, count, values.data());
}

std::array<std::int64_t, kMostComparedGroups> counts_by_group(std::span<const std::int64_t> groups, std::int64_t base) {
  return HWY_DYNAMIC_DISPATCH(find_group_counts)(groups, base);
}

std::uint64_t bits_of(std::span<const std::int64_t> values, std::int64_t base) {
  return HWY_DYNAMIC_DISPATCH(find_bits)(values, base);
}

bool count_up(std::span<const std::uint16_t> numbers) { return HWY_DYNAMIC_DISPATCH(test_counting)(numbers); }

std::uint64_t may_outweigh(const Weights& weights, const abi::Ints& firsts, const abi::Ints& seconds, std::size_t begin,
                           std::size_t rows) {
  return HWY_DYNAMIC_DISPATCH(weigh_rows)(weights, firsts, seconds, begin, rows);
}

}  // namespace th
#endif
