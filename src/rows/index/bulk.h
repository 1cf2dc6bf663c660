#pragma once

#include "rows/version/table_version.h"

namespace th::rows {

// Splits a table in two for scans by key. Its *bulk* is the large blocks that reach an order, if those are few. They
// seldom change, so a copy of some keys' rows there lasts. The split follows from the layout alone.
struct Bulk {
  enum class Side : std::uint8_t { both, inside, outside };
  // The bulk is read without key files, which older rows need.
  static constexpr int kMostBlocks = 4;

  bool is_in(const Layout& layout) const {
    int blocks = 0;
    for (auto each = layout.segments.rbegin(); each != layout.segments.rend() && each->order_reach >= from; ++each) {
      if (has(*each) && ++blocks > kMostBlocks) return false;
    }
    return blocks > 0;
  }
  // For a segment of a layout that it is in.
  bool has(const Segment& segment) const { return segment.rows >= least_rows && segment.order.max >= from; }

  bool splits(const Layout& layout) const { return side != Side::both && is_in(layout); }
  // For a segment of a layout that it splits.
  bool leaves_out(const Segment& segment) const { return has(segment) == (side == Side::outside); }

  Side side = Side::both;  // That a scan reads. The inside is only for layouts that it is in.
  std::int64_t from = 0;
  std::uint32_t least_rows = 0;
};

}  // namespace th::rows
