#pragma once

#include "cli/follow/follower.h"
#include "cli/follow/pg_table.h"

namespace th::follow {

// A feed's replication slot, and its own publication of the same name. Only the holder of the feed's latest ticket can
// change them, for whoever claims them ends the connection of every earlier claim. One thread.
class PgSlot {
 public:
  static std::string name_of(std::uint64_t feed) { return fmt::format("tallyhost_{:016x}", feed); }
  // The connection outlives it.
  static Result<PgSlot> claim(Follower& follower, PgConnection& connection);

  const std::string& name() const { return name_; }
  // Where its log starts. None if there is no such slot, or it has lost its log.
  Result<std::optional<Lsn>> start() const;
  // Has the next checkpoint save that. Otherwise even a clean restart may set it back.
  Result<> keep_start() const;
  Result<> publish(const PgTable& table) const;
  Result<> drop() const;

 private:
  PgSlot(PgConnection& connection, std::string name) : connection_(&connection), name_(std::move(name)) {}

  PgConnection* connection_;
  std::string name_;
};

}  // namespace th::follow
