#pragma once

#include "cli/follow/follower.h"
#include "ingest/read/page_protocol.h"

namespace th::follow {

// False if no stored row has a value in this column. To know that takes the right to read.
Result<bool> may_hold_values(Follower& follower, std::uint32_t position);
// The same for the row that has the primary key of `key`.
Result<bool> may_hold_row(Follower& follower, std::span<const Value> key);

// Whether a sample of the rows has keys that are all midnights in UTC, and no times that are all midnights in this
// other zone. False without the right to read.
Result<bool> holds_date_keys_in_utc(Follower& follower, absl::TimeZone zone);
// Whether a sample has a key or a version that is a midnight in some zone, and none in UTC. Likewise.
Result<bool> may_hold_date_keys_elsewhere(Follower& follower);
// The columns of the row that has the primary key of `key`. There are none if it is missing or may not be read.
Result<std::vector<rows::ColumnValues>> read_stored_row(Follower& follower, std::span<const Value> key);

}  // namespace th::follow
