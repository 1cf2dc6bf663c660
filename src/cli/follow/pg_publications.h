#pragma once

#include "cli/follow/follower.h"
#include "cli/follow/pg_table.h"

// Makes and drops a follower's own publications, without harm to the source's statements. If either has to wait, it
// says for whom.
namespace th::follow {

Result<> create_publication(PgConnection& connection, const PgTable& table, const std::string& name);

// `name` is quoted, and an earlier try may have taken `table` out of it. False if it could not be dropped by `end`.
Result<bool> drop_publication(PgConnection& connection, const std::string& name, std::uint32_t table,
                              Clock::time_point end);

}  // namespace th::follow
