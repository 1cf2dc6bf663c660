#include "cli/follow/pg_slot.h"

namespace th::follow {

// The shared lock only marks the connection. Those that bear the mark or hold the slot are listed before the fence, so
// a follower that was paused ends no connection of its successor.
Result<PgSlot> PgSlot::claim(Follower& follower, PgConnection& connection) {
  PgSlot slot(connection, name_of(follower.id()));
  const std::uint64_t high = follower.id() >> 33U;
  const std::uint64_t low = follower.id() & INT32_MAX;
  const std::string others = fmt::format(
      "pg_stat_activity WHERE pid <> pg_backend_pid() AND usename = session_user AND pid IN (SELECT pid FROM pg_locks "
      "WHERE locktype = 'advisory' AND classid = {} AND objid = {} AND objsubid = 2 UNION SELECT active_pid FROM "
      "pg_replication_slots WHERE starts_with(slot_name, '{}'))",
      high, low, slot.name_);
  const auto earlier = TH_TRY(
      connection.run("SELECT pg_advisory_lock_shared({}, {}); SELECT pid, backend_start FROM {}", high, low, others));
  TH_TRY(follower.save(follower.state()));
  for (const auto& row : earlier) {
    const std::string one = fmt::format("{} AND pid = {} AND backend_start = '{}'", others, row.at(0), row.at(1));
    while (!TH_TRY(connection.run("SELECT pg_terminate_backend(pid) FROM {}", one)).empty()) pause_for(10ms);
  }
  return slot;
}

Result<std::optional<Lsn>> PgSlot::start() const {
  const auto rows =
      TH_TRY(connection_->run("SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = '{}' AND "
                              "wal_status IS DISTINCT FROM 'lost'",
                              name_));
  return rows.empty() ? std::nullopt : std::optional(parse_lsn(rows[0].at(0)));
}

Result<> PgSlot::keep_start() const {
  std::ignore = TH_TRY(connection_->run(
      "SELECT pg_replication_slot_advance(slot_name, confirmed_flush_lsn) FROM pg_replication_slots WHERE slot_name = "
      "'{}'",
      name_));
  return {};
}

// From version 18 on, PostgreSQL refuses to update a table whose identity has a generated column that is not published.
Result<> PgSlot::publish(const PgTable& table) const {
  TH_TRY(table.check_publishable(*connection_));
  const bool has_option = parse_id(TH_TRY(connection_->run("SHOW server_version_num")).at(0).at(0)) >= 180'000;
  const auto made = connection_->run("CREATE PUBLICATION {} FOR TABLE ONLY {} WITH (publish_via_partition_root{})",
                                     name_, table.name, has_option ? ", publish_generated_columns = stored" : "");
  if (made) return {};
  return fail(made.error().code, "postgres", "{}; or name a publication of the table with --publication",
              made.error().detail);
}

Result<> PgSlot::drop() const {
  if (TH_TRY(connection_->has_row("pg_replication_slots WHERE slot_name = '{}'", name_)))
    std::ignore = TH_TRY(connection_->run("DROP_REPLICATION_SLOT {} WAIT", name_));
  std::ignore = TH_TRY(connection_->run("DROP PUBLICATION IF EXISTS {}", name_));
  return {};
}

}  // namespace th::follow
