#pragma once

#include "rows/version/table_version.h"

namespace th::rows {

// The live rows of a few keys in one block, read past the cache. A key's long history touches hundreds of old blocks
// once each. Indexing them would take ten times as long, and would push out the blocks that are in use.
struct Excerpt {
  // `listed` ascend. There is a column for each of `positions`, unless there is no row.
  static Result<Excerpt> read(const Segment& segment, const Shape& shape, std::span<const std::uint32_t> listed,
                              Range window, std::span<const std::uint32_t> positions);

  std::uint32_t rows = 0;
  std::vector<OwnedColumn> columns;
};

// The live rows that have one of these sorted keys at this position, also past the cache.
Result<std::vector<std::uint32_t>> find_in_block(const Segment& segment, const Shape& shape, std::uint32_t position,
                                                 const abi::Values& keys);

}  // namespace th::rows
