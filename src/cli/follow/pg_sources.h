#pragma once

#include "cli/follow/follower.h"
#include "cli/follow/pg_table.h"

// Finds the record that a command means. A source is known by its server and its table's id, which outlast any name.
namespace th::follow {

struct PgSource {
  std::string name;  // Under which the table is followed already, or else a new one.
  PgTable table;
};
Result<PgSource> find_source(const Options& options, PgConnection& connection);

// PgFeed::id. A new feed's is given by its cluster, table and name, so it finds the slots of a record that has been
// lost.
Result<std::uint64_t> feed_id_of(const Follower& follower);
// That of one which this cluster begins.
std::uint64_t new_feed_id(const Follower& follower);

// The name of the source that --end means. The table there need not exist any more.
Result<std::string> find_source_to_end(const Options& options, PgConnection& connection);

}  // namespace th::follow
