#include "shard/tree/grid.h"

#include <algorithm>

#include "tallyhost/abi/partial.h"

namespace th::slices {
namespace {

using tallyhost::abi::Int128;

// Near 4, at which a window has about as many slices as a slice has children to be made from.
constexpr std::array<std::int64_t, kTopLevel + 1> kWidths = [] {
  constexpr std::array kUpToADay{5, 4, 5, 5, 4, 5, 5, 5, 4, 5, 3, 4, 5, 3, 4, 4, 6};
  std::array<std::int64_t, kTopLevel + 1> widths{1};
  for (std::size_t level = 1; level < widths.size(); ++level) {
    widths[level] = widths[level - 1] * (level <= kUpToADay.size() ? kUpToADay[level - 1] : 4);
  }
  return widths;
}();
static_assert(kWidths[9] == 1'000'000 && kWidths[12] == 60'000'000 && kWidths[17] == 86'400'000'000);

std::int64_t offset_in_slice(std::int64_t order, Level level) {
  const std::int64_t remainder = order % width(level);
  return remainder < 0 ? remainder + width(level) : remainder;
}

}  // namespace

std::int64_t width(Level level) { return kWidths.at(static_cast<std::size_t>(level)); }

Level level_within(double most_width) {
  const auto fits = [=](std::int64_t each) { return static_cast<double>(each) <= most_width; };
  return std::max(static_cast<Level>(std::ranges::partition_point(kWidths, fits) - kWidths.begin()) - 1, 0);
}

Cut cut(Range range, Level level) {
  if (range.empty()) return {};
  const Int128 first = Int128{range.min} + (width(level) - offset_in_slice(range.min, level)) % width(level);
  const Int128 last = Int128{range.max} - (offset_in_slice(range.max, level) + 1) % width(level);
  if (first > last) return {.before = range};
  const Range slices{static_cast<std::int64_t>(first), static_cast<std::int64_t>(last)};
  return {slices.min > range.min ? Range{range.min, slices.min - 1} : Range(), slices,
          slices.max < range.max ? Range{slices.max + 1, range.max} : Range()};
}

Range slice_at(std::int64_t order, Level level) {
  const Int128 start = Int128{order} - offset_in_slice(order, level);
  return {static_cast<std::int64_t>(std::max<Int128>(start, INT64_MIN)),
          static_cast<std::int64_t>(std::min<Int128>(start + width(level) - 1, INT64_MAX))};
}

}  // namespace th::slices
