#pragma once

#include "rows/block/block.h"
#include "rows/column/row_set.h"
#include "rows/version/journal.h"
#include "rows/version/memory_table.h"

namespace th::rows {

class TableKeys;

// A block as one version of a table sees it.
struct Segment {
  std::shared_ptr<const Block> block;
  DeadRows dead;
  // Copied from the summary, so that a scan passes over a block without touching it.
  std::uint32_t rows = 0;
  Range order;
  std::int64_t order_reach = 0;  // The highest order.max of this segment and all older ones.

  std::uint32_t live_rows() const { return rows - count_dead(dead); }
};

inline constexpr std::size_t kRecentSegments = 4;
// Whether the first of these segments, which end with a table's newest, is one of the few that scans by key read
// through a key index in the cache.
bool is_recent(std::span<const Segment> it_and_newer);

// The part of a table that most writes leave alone. Immutable.
struct Layout {
  // Fills in all but `block` and `dead` of the segments.
  Layout(std::shared_ptr<const Shape> table_shape, std::vector<Segment> oldest_first);

  // One past the newest of the first `end` segments that overlaps the window, or 0 if none does.
  std::size_t end_of_overlapping(std::size_t end, Range window) const;

  std::shared_ptr<const Shape> shape;
  std::vector<Segment> segments;
  std::vector<Range> key_ranks;  // Over all blocks.
  Range orders;
  std::vector<Range> group_orders;  // Of each whole group of segments, so that a search can pass over it.
  std::uint64_t live_rows = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t blocks_hash = 0;  // Of their contents in turn, whatever rows are dead. It is never stored.
};

// A table at one moment. Cheap to copy, and safe to read from any thread.
struct TableVersion {
  std::shared_ptr<const Layout> layout;
  std::shared_ptr<const MemoryTable> memory;  // Null if it has no rows.
  DeadRows memory_dead;
  std::uint32_t memory_rows = 0;
  Range memory_order;
  std::shared_ptr<Journal> journal;
  std::uint64_t position = 0;             // In the journal.
  std::shared_ptr<const TableKeys> keys;  // May be null.

  // Contains the order of every row.
  Range orders() const { return layout->orders | memory_order; }
  std::uint64_t live_rows() const { return layout->live_rows + memory_rows - count_dead(memory_dead); }
};

}  // namespace th::rows
