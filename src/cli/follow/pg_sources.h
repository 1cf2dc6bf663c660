#pragma once

#include "cli/follow/follower.h"
#include "cli/follow/pg_table.h"

// Finds the record that a command means. A source is known by its server and its table's id, which outlast any name.
namespace th::follow {

// The name under which this table is followed already, or else a new one.
Result<std::string> name_source(const Options& options, PgConnection& connection, const PgTable& table);

// For --end: drops the slot and forgets the record. The table there need not exist any more.
Result<> end_source(const Options& options, PgConnection& connection);
// A first copy only adds rows, so it is refused while those of an ended source may be there.
Result<> check_none_ended(Follower& follower);
// The same for a source whose record a rescue may have lost.
Result<> check_none_lost(Follower& follower);
// For a source that will erase them.
// Those that may stand for this source. A new one may have been ended under another name.
Result<std::vector<std::string>> find_ended_marks(Follower& follower);
Result<> remove_ended_marks(Follower& follower, std::span<const std::string> marks);

}  // namespace th::follow
