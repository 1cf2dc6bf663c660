#pragma once

#include "shard/feed.h"

namespace th {

// About how many stored rows a scan of these shards passes over, whether or not they match its other filters.
std::uint64_t rows_in_window(const ScanSpec& spec, std::span<const Feed::Shard> shards);

// Narrows the scan to a stretch of its window in which the shards store about `rows` rows. `draw` is a random number,
// and places the stretch so that every row is about as likely to be in it. False if the table has no order column.
bool narrow_window(ScanSpec& spec, std::span<const Feed::Shard> shards, std::uint64_t rows, std::uint64_t draw);

}  // namespace th
