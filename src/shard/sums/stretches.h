#pragma once

#include "rows/version/table_version.h"

namespace th::sums {

// How a table's blocks are grouped. It follows from the blocks alone, and a change of some leaves the other stretches
// as they were: the axis of the order column is halved until few enough blocks start in each part.
struct Stretches {
  using Blocks = std::vector<const rows::Segment*>;

  // The layout outlives it. Blocks of fewer than `least_rows` are left out, unless they belong to a stretch.
  Stretches(const rows::Layout& layout, std::uint32_t least_rows, std::uint32_t block_rows);

  // Ascending, with at least two blocks each.
  std::vector<Blocks> stretches;
  // The newest blocks, which will soon be merged, and those that most windows would cut.
  Blocks apart;
};

}  // namespace th::sums
