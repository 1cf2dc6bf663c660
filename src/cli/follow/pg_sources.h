#pragma once

#include "cli/follow/options.h"
#include "cli/follow/pg_table.h"

// Finds the record that a command means. A source is known by its server and its table's id, which outlast any name.
namespace th::follow {

// The name under which this table is followed already, or else a new one.
Result<std::string> name_source(const Options& options, PgConnection& connection, const PgTable& table);

// For --end: drops the slot and forgets the record. The table there need not exist any more.
Result<> end_source(const Options& options, PgConnection& connection);

}  // namespace th::follow
