#pragma once

#include "partition/contents.h"

namespace th {

// Applies those of a feed's changes that the partition has not applied yet. `place` is as in WriteMemory::remember().
// The outer error is a local fault, and the inner one a refusal.
//
// The feed's record lies in another partition, and moves only after the changes. Say that a follower dies when changes
// 1 to 9 are applied here and the record says 0. The next one sends 1 to 4 and then 5 to 12, of which only 10 to 12
// apply. So no row ever goes back to earlier values, also not by a copy that lay on a paused node.
//
// The partition keeps the positions like the outcome of a keyed write, and so they end by themselves.
Result<Result<ChangesOutcome>> apply_changes(Contents& contents, rows::Table& table, const ApplyChanges& command,
                                             std::int64_t place);

// Fails with kOtherWriters if the table may have rows of no source here.
Result<> check_no_other_writers(const Contents::UserTable& table);
// Whether the command has WatchStep::check, and another source may have stored a row here since that watch began.
bool has_lost_watch(const Contents::UserTable& table, const ApplyChanges& command);

// Whether the partition has applied changes beyond the positions in the feed's record.
Result<bool> is_ahead_of_feed(WriteMemory& writes, TableId table, std::uint64_t feed, const FeedState& state);

}  // namespace th
