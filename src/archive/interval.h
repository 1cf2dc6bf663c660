#pragma once

#include "archive/format.h"

namespace th::archive {

// Two dated points in a row, and the places of the segments between them among those of their span.
struct Interval {
  Point before;
  Point after;
  std::size_t first = 0;
  std::size_t end = 0;
  bool is_undated = false;  // Undated points lie between them, or are the span's first or last.

  double length_us() const { return static_cast<double>(after.time_us) - static_cast<double>(before.time_us); }
  // Whether the clocks were put forward in it, or no node ran.
  bool leaps() const;
  // Whether a command that its leader has dated so was made by this time. Nothing if that cannot be told.
  std::optional<bool> is_in_time(Point command, std::int64_t time_us) const;
};

}  // namespace th::archive
