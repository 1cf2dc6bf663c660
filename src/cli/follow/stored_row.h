#pragma once

#include "cli/follow/follower.h"
#include "ingest/read/row_page.h"

namespace th::follow {

// The columns of the stored row that has the primary key of `key`. None if there is no such row.
Result<std::vector<rows::ColumnValues>> read_stored_row(Follower& follower, std::span<const Value> key);

}  // namespace th::follow
