#pragma once

#include "cli/follow/follower.h"
#include "cli/follow/pg_note.h"
#include "cli/follow/pg_slots.h"

namespace th::follow {

// One session with the server: a connection for replication that holds the feed's slots, and what it has found there.
struct PgSession {
  Bytes note_of(const PgFeed& feed) const { return PgNote::encode(system, table.id, feed); }

  PgConnection& connection;
  PgSlots slots;
  PgTable table;
  std::string system;  // The server's identifier.
  const ReadOptions& reading;
};

// The columns there that fill those of the follower's schema, if it mirrors this very table.
Result<PgNumbers> bound_numbers(Follower& follower, const std::string& system, std::uint32_t table);

// Copies the table into a stage, with a new slot whose log starts at the very moment of the copy, and swaps that in.
// The next session drops the slot of the table's last generation.
//
// Unless it `is_asked_for`, it must erase nothing that the source has lost. The feed then has the mirror of the table's
// rows, whose server has proved to have their history.
Result<> copy_table(Follower& follower, const PgSession& session, const PgFeed& feed, bool is_asked_for);

}  // namespace th::follow
