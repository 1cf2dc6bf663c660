#pragma once

#include "rows/version/table_version.h"

namespace th::rows {

// The live rows of a few keys in one block, read past the cache. A key's long history touches hundreds of old blocks
// once each. Indexing them would take ten times as long, and would push out the blocks that are in use.
struct Excerpt {
  // `keys` are sorted. There is a column for each of `positions`, unless there is no row.
  static Result<Excerpt> read(const Segment& segment, const Shape& shape, const abi::Values& keys, Range window,
                              std::span<const std::uint32_t> positions);

  std::uint32_t rows = 0;
  std::vector<OwnedColumn> columns;
};

}  // namespace th::rows
