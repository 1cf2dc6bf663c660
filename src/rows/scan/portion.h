#pragma once

#include "rows/block/cached_block.h"
#include "rows/block/page_walk.h"
#include "rows/version/memory_table.h"

namespace th::rows {

// Where the ends of windows keep falling, the cache holds the rows decoded, in *groups* of this many.
inline constexpr std::uint32_t kGroupRows = 4 * kStripRows;

// The rows of a group.
inline Run rows_of_group(const Block& block, std::uint32_t group) {
  return Run{group * kGroupRows, block.summary().rows}.first(kGroupRows);
}
inline Run groups_of(Run rows) { return {rows.begin / kGroupRows, (rows.end - 1) / kGroupRows + 1}; }
// Those of the rows that lie in a group, counted from its first.
inline Run rows_in_group(Run rows, std::uint32_t group) {
  const std::uint32_t first = group * kGroupRows;
  return {std::max(rows.begin, first) - first, std::min(rows.end - first, kGroupRows)};
}
// An edge of a window has at most half a step. Longer portions are parts of scans.
inline constexpr std::uint32_t kMostGroupsOfAnEdge = 4;

// Puts columns of groups into the cache. It sets those of `groups` that are null, unless a read misses.
Result<> load_groups(const Block& block, std::span<const PartId> ids, std::span<std::shared_ptr<const void>> groups,
                     Misses& misses);

// Some rows of one block or memory table, for a scan that knows all its rows before it begins. What it points to
// outlives it.
struct Portion {
  // Whether it is as short as an edge of a window, and has no need of its orders.
  bool suits_groups() const;
  // If fetch_all() went to the file, the name by which BlockCache::note_wanted() has the next one keep its groups.
  std::optional<std::uint64_t> uncached_name() const;

  const Block* block = nullptr;  // Exactly one of these three is set.
  const MemoryTable* memory = nullptr;
  const ColumnView* apart = nullptr;  // Columns by position, as in a Stretch.
  Run rows;                           // Not empty.
  Range window = Range::all();        // Only those of them whose order is in it,
  const RowSet* dead = nullptr;       // and that are not among these.
  std::uint64_t* selected = nullptr;  // If set, the scan adds the rows that it selects.

  // What was fetched is in one of these. The first is set beforehand, for a block that is to be cached whole.
  std::shared_ptr<CachedBlock> whole;
  absl::InlinedVector<std::shared_ptr<const void>, 6> groups;  // OwnedColumns, by group and then by position.
  std::unique_ptr<PageWalk> pages;
};

// Reads these columns, without waiting. The portions are of use only if no read missed. One that was not fetched is
// read during its scan, which then waits for the disk.
Result<> fetch_all(std::span<Portion* const> portions, std::span<const std::uint32_t> positions, Misses& misses);

}  // namespace th::rows
