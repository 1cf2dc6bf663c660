#pragma once

#include <algorithm>

#include "base/limits.h"

namespace th::slices {

// Every size in rows that slicing goes by. They follow from Limits::slice_rows, which tests shrink, and the comments
// give the values at its default. Reading a row takes 2 to 8 ns, and adding a slice to a sum 0.3 to 2 µs.
struct Sizes {
  explicit Sizes(const Limits& limits)
      : scale(limits.slice_rows),
        block(limits.block_rows),
        least_block(std::min(leaf / 4, limits.block_rows / 2)),
        store_bytes(static_cast<double>(limits.partial_cache_bytes)),
        cached(static_cast<double>(limits.row_cache_bytes) / 32) {}

  std::uint32_t scale;
  // 16,384. With 4 KiB for each, all the leaves of twenty tops over a host's year fit the default budget.
  std::uint32_t leaf = std::max(scale / 16, 4U);
  // 100 million. A partition with more has no leaves. Its host leads little else, so a window has two edges there in
  // place of eight, and leaves would take most of the time and room of its slices (journal/hot-partition.md).
  double leafless = scale * 384.0;
  // 131,072: a full one.
  double block;
  // 4,096. A smaller block is usually merged soon, and is read in about the time that it takes to open it.
  std::uint32_t least_block;
  double store_bytes;
  // 33 million. The columns that are read of a table with more would not fit half of the row cache.
  double cached;
  // 1,024. Fewer rows are tallied in the time that it takes to set up a Spill.
  std::uint32_t spilt = std::max(leaf / 16, 1U);
  // 256. The slices of a sheet start and end at multiples of this, or of a 64th of its rows.
  std::uint32_t step = std::max(leaf / 64, 2U);
  // 256. An abridged top lists at least this many keys.
  std::uint32_t listed_keys = scale / 1024;
  // 32,768. Among fewer rows, the winners of a top are often single large values, which only whole tallies prove. A
  // window with this many in each partition is worth keeping ready.
  double many = scale / 8.0;
  // About a million: what one task reads before it gives way to other calls, 5 ms or so.
  double turn = scale * 4.0;
  // 4 million: the coarsest Grain. Making such a slice takes 10 to 30 ms, in one turn.
  double atom = scale * 16.0;
  // 4 million, at any scale. A plain run is better for more, as it has all the workers and takes turns with other
  // calls.
  double most_read = Limits().slice_rows * 16.0;
};

}  // namespace th::slices
