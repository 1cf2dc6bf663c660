#include "partial/column_loops.h"

// Highway compiles the part of this file in HWY_NAMESPACE once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "partial/column_loops.cc"
#include <hwy/foreach_target.h>
// The order of these two matters.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace th::HWY_NAMESPACE {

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

}  // namespace th::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace th {
namespace {

HWY_EXPORT(find_extremes);
HWY_EXPORT(find_sum);
HWY_EXPORT(find_bits);
HWY_EXPORT(test_counting);

}  // namespace

Extremes extremes_of(std::span<const std::int64_t> values) { return HWY_DYNAMIC_DISPATCH(find_extremes)(values); }

std::int64_t sum_of(std::span<const std::int64_t> values) { return HWY_DYNAMIC_DISPATCH(find_sum)(values); }

std::uint64_t bits_of(std::span<const std::int64_t> values, std::int64_t base) {
  return HWY_DYNAMIC_DISPATCH(find_bits)(values, base);
}

bool count_up(std::span<const std::uint16_t> numbers) { return HWY_DYNAMIC_DISPATCH(test_counting)(numbers); }

}  // namespace th
#endif
