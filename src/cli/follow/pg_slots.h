#pragma once

#include "cli/follow/follower.h"
#include "cli/follow/pg_messages.h"
#include "cli/follow/pg_note.h"
#include "cli/follow/pg_table.h"

namespace th::follow {

// A feed's replication slots and its own publications. Each copy has one of each, named by the table that it fills.
// Only the holder of the feed's latest ticket can change them, for whoever claims them ends the connection of every
// earlier claim. One thread.
class PgSlots {
 public:
  // The connection outlives it.
  static Result<PgSlots> claim(Follower& follower, PgConnection& connection, std::uint64_t feed);

  std::string name_for(std::uint64_t table) const { return fmt::format("{}_{}", prefix_, table); }
  // Where its log starts. None if there is no such slot, or it has lost its log.
  Result<std::optional<Lsn>> start_of(const std::string& slot) const;
  // Whether the server has room for one more.
  Result<bool> has_room() const;
  // All but that of this name.
  Result<> drop_slots(const std::string& kept = "") const;
  // These two drop the publications too. One stays if this table, or another of its own, is locked or written for long.
  Result<> drop_others(const std::string& kept, std::uint32_t table) const;
  Result<> drop_all(std::uint32_t table) const;

 private:
  PgSlots(PgConnection& connection, std::string url, std::string prefix)
      : connection_(&connection), url_(std::move(url)), prefix_(std::move(prefix)) {}
  Result<PgConnection::Rows> list(std::string_view column, std::string_view from, const std::string& kept) const;
  // Gives those that stay.
  Result<std::vector<std::string>> drop_publications(const std::string& kept, std::uint32_t table,
                                                     Duration patience) const;

  PgConnection* connection_;
  std::string url_;
  std::string prefix_;
};

// From then on, the connection gives the transactions whose commits start at `from` or later. It must never have
// opened a published table: the server would decode old rows by the present columns, and can crash of that.
Result<> start_replication(PgConnection& connection, const std::string& slot, const std::string& publication, Lsn from);
// Waits up to `timeout` if none has arrived. It lasts until the next call.
Result<std::optional<pg::Message>> receive_message(PgConnection& connection, Duration timeout);
// Gives `take` the log of the mirror's slot until that is satisfied, and releases none of it. `unreadable` makes the
// error for a log that the server cannot give.
Result<> read_log_again(PgConnection& connection, const PgMirror& mirror, Lsn from,
                        const std::function<Result<bool>(const pg::Message&)>& take,
                        const std::function<std::unexpected<Error>(std::string_view cause)>& unreadable);

}  // namespace th::follow
