#pragma once

#include "rows/packed.h"
#include "shard/feed.h"

namespace th {

// About how many stored rows a scan of these shards passes over, whether or not they match its other filters.
std::uint64_t rows_in_window(const ScanSpec& spec, std::span<const Feed::Shard> shards);
// The same for a range of the order column in one partition.
double rows_in_range(TableId table, Feed::Shard shard, rows::Range window);

// Null if no shard has the table.
const rows::Shape* shape_of(TableId table, std::span<const Feed::Shard> shards);
// Longer by `reach` at each end, as far as there are orders.
rows::Range widen(rows::Range range, std::uint64_t reach);
// Lets the scan pass only this range of the order column, if the table has one.
void set_window(ScanSpec& spec, std::span<const Feed::Shard> shards, rows::Range window);

// Narrows the scan to a stretch of its window in which the shards store about `rows` rows. `draw` is a random number,
// and places the stretch so that every row is about as likely to be in it. False if the table has no order column.
bool narrow_window(ScanSpec& spec, std::span<const Feed::Shard> shards, std::uint64_t rows, std::uint64_t draw);

}  // namespace th
