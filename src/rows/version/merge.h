#pragma once

#include "rows/version/table_version.h"

namespace th::rows {

// The live rows of the memory table as one block. Null if there are none.
std::shared_ptr<const Block> seal_memory(const TableVersion& version, const std::shared_ptr<const BlockHome>& home);

struct MergePlan {
  std::shared_ptr<const Shape> shape;
  std::vector<Segment> sources;  // Each has a live row.
  std::uint32_t blocks = 1;      // To make; no more than there are sources.
  // When one block is made, rows whose order lies far from the others' get blocks of their own, if this many remain.
  std::uint32_t least_core_rows = std::numeric_limits<std::uint32_t>::max();
};

// The live rows of some segments, sorted together and cut into blocks.
struct Merge {
  std::vector<Segment> sources;
  std::vector<std::shared_ptr<const Block>> blocks;
  std::vector<std::uint32_t> origins;  // Of each new row in turn: its number, counting through all rows of the sources.
};

// Reads and writes whole blocks, so it belongs on Pool::storage.
Result<Merge> merge_segments(MergePlan plan, const std::shared_ptr<const BlockHome>& home);

// A block without its dead rows, of which it has a live one. The image has passed its checksum. It needs no node.
Result<BlockImage> without_dead_rows(std::shared_ptr<const Shape> shape, const BlockImage& image, const DeadRows& dead);

}  // namespace th::rows
