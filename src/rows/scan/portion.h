#pragma once

#include "rows/block/cached_block.h"
#include "rows/block/page_walk.h"
#include "rows/version/memory_table.h"

namespace th::rows {

// Some rows of one block or memory table, for a scan that knows all its rows before it begins. What it points to
// outlives it.
struct Portion {
  // Reads these columns, without waiting. It is of use only if no read missed. A portion that was not fetched is read
  // during its scan, which then waits for the disk.
  Result<> fetch(std::span<const std::uint32_t> positions, Misses& misses);

  const Block* block = nullptr;  // Exactly one of these two is set.
  const MemoryTable* memory = nullptr;
  Run rows;                           // Not empty.
  Range window = Range::all();        // Only those of them whose order is in it,
  const RowSet* dead = nullptr;       // and that are not among these.
  bool is_wide = false;               // The block covers much of its table's range.
  std::uint64_t* selected = nullptr;  // If set, the scan adds the rows that it selects.

  // What was fetched is in one of these.
  std::shared_ptr<CachedBlock> whole;
  PageWalk pages;
};

}  // namespace th::rows
