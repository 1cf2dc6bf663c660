#pragma once

#include <array>
#include <optional>

#include "rows/column/packed.h"

// How the order column is cut into slices. A slice of level n starts at a multiple of width(n), and is a few slices of
// level n - 1. For timestamps the widths include the minute, the quarter of an hour, the hour and the day, so a
// calendar window of any time zone is whole slices.
namespace th::slices {

using Level = int;
using rows::Range;

inline constexpr Level kTopLevel = 29;

std::int64_t width(Level level);
// The highest level whose width is at most this, or 0.
Level level_within(double most_width);
// How many orders the range has.
inline double length(Range range) { return range.empty() ? 0 : static_cast<double>(range.spread()) + 1; }

// A range as the slices of one level that lie wholly inside it, and what is left before and after them.
struct Cut {
  Range before;  // All of the range, if no slice fits.
  Range slices;
  Range after;
};
Cut cut(Range range, Level level);

// The slice that holds this order, less what lies beyond the lowest and the highest order.
Range slice_at(std::int64_t order, Level level);

}  // namespace th::slices
