#pragma once

#include "rows/table_version.h"

namespace th::rows {

// The live rows of the memory table as one block. Null if there are none.
std::shared_ptr<const Block> seal_memory(const TableVersion& version, const std::shared_ptr<const BlockHome>& home);

// Neighbouring segments rewritten as one block.
struct Merge {
  std::vector<Segment> sources;
  std::shared_ptr<const Block> block;
  std::vector<std::uint32_t> origins;  // Of each new row: its number, counting through all rows of the sources.
};

// Reads and writes whole blocks, so it belongs on Pool::storage. The sources have at least one live row.
Result<Merge> merge_segments(std::vector<Segment> sources, const std::shared_ptr<const Shape>& shape,
                             const std::shared_ptr<const BlockHome>& home);

// How hard to try for few blocks.
enum class Effort : std::uint8_t {
  thrifty,  // While rows pour in: merges several blocks of a size, so that a row is rewritten about three times.
  tidy,     // Otherwise: leaves about two blocks that are not full, since each costs every scan.
  purge,    // Also rewrites any block that holds a deleted row.
};

// The segments to merge next; none if the table is in good shape. A merge has at most `block_rows` rows.
std::span<const Segment> choose_merge(const Layout& layout, Effort effort, std::uint32_t block_rows);

}  // namespace th::rows
