#include "cli/follow/pg_publications.h"

#include <set>

#include "cli/printing.h"

namespace th::follow {
namespace {

// CREATE INDEX CONCURRENTLY holds the lock that a change of a publication needs, and waits for older snapshots, such as
// that change's. Each wait looks for a deadlock once, after deadlock_timeout, and its finder fails. So ours lasts
// beyond its own look, which also cancels an autovacuum, but not until that of any later wait.
constexpr std::string_view kWaitBriefly =
    "SELECT set_config('lock_timeout', (setting::int8 * 3 / 2)::text, true) FROM pg_settings WHERE name = "
    "'deadlock_timeout'";

constexpr std::string_view kLocks =
    "pg_locks LEFT JOIN pg_stat_activity USING (pid) WHERE granted AND database = (SELECT oid FROM pg_database WHERE "
    "datname = current_database())";

std::string locks_against_publishing(std::uint32_t table) {
  return fmt::format("{} AND relation = {} AND mode !~ '^(AccessShare|Row)'", kLocks, table);
}

// Names each holder once.
class Waiting {
 public:
  Waiting(PgConnection& connection, std::string aim) : connection_(connection), aim_(std::move(aim)) {}

  // `locks` is what follows FROM.
  Result<> tell_of(const std::string& locks) {
    const auto holders = TH_TRY(connection_.run(
        "SELECT coalesce('process ' || pid, 'a prepared transaction') || coalesce(' (' || coalesce(usename, "
        "backend_type) || ')', ''), relation::regclass FROM {}",
        locks));
    for (const auto& holder : holders) {
      if (!told_.insert(holder.at(0)).second) continue;
      fmt::print(stderr, "Waiting for PostgreSQL's {}, which holds a lock on {}, to {}.\n", printable(holder.at(0)),
                 printable(holder.at(1)), aim_);
    }
    return {};
  }

 private:
  PgConnection& connection_;
  const std::string aim_;
  std::set<std::string> told_;
};

// An update lists its table's publications and then looks each up, and fails if one has gone between the two. So a
// publication is emptied first, and outlasts every write that may have listed it.
class Dropping {
 public:
  Dropping(PgConnection& connection, const std::string& name, std::uint32_t table, Clock::time_point end)
      : connection_(connection), name_(name), end_(end), tables_{table} {}

  Result<bool> run() {
    if (!TH_TRY(empty()) || !TH_TRY(await_writes())) return false;
    std::ignore = TH_TRY(connection_.run("DROP PUBLICATION IF EXISTS {}", name_));
    return true;
  }

 private:
  bool is_over() const { return Clock::now() >= end_ || is_stopping(); }

  Result<PgConnection::Rows> list() {
    return connection_.run(
        "SELECT prrelid::regclass, prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE "
        "quote_ident(pubname) = {} ORDER BY 2",
        TH_TRY(connection_.literal(name_)));
  }

  Result<bool> empty() {
    while (true) {
      const auto tables = TH_TRY(list());
      if (tables.empty()) return true;
      const std::uint32_t table = *tables_.insert(parse_id(tables[0].at(1))).first;
      const auto removed =
          connection_.run("{}; ALTER PUBLICATION {} DROP TABLE ONLY {}", kWaitBriefly, name_, tables[0].at(0));
      if (removed || TH_TRY(list()) != tables) continue;  // The table may have been renamed or dropped.
      if (removed.error().reason != kPgLocked) return std::unexpected(removed.error());
      TH_TRY(waiting_.tell_of(locks_against_publishing(table)));
      if (is_over()) return false;
    }
  }

  // Those that are under way now. Only some roles see that a transaction is idle.
  Result<bool> await_writes() {
    const std::string writes = fmt::format(
        "{0} AND pid IS NOT NULL AND mode = 'RowExclusiveLock' AND starts_with(state, 'idle') IS NOT TRUE AND "
        "(relation "
        "IN ({1}) OR EXISTS (SELECT FROM pg_partition_ancestors(relation) WHERE relid::oid IN ({1})))",
        kLocks, fmt::join(tables_, ", "));
    const Clock::time_point long_wait = Clock::now() + kReportInterval;
    for (const auto& row : TH_TRY(connection_.run("SELECT DISTINCT virtualtransaction FROM {}", writes))) {
      const std::string one = fmt::format("{} AND virtualtransaction = '{}'", writes, row.at(0));
      for (; TH_TRY(connection_.has_row("{}", one)); pause_for(50ms)) {
        if (Clock::now() >= long_wait) TH_TRY(waiting_.tell_of(one));
        if (is_over()) return false;
      }
    }
    return true;
  }

  PgConnection& connection_;
  const std::string& name_;
  const Clock::time_point end_;
  std::set<std::uint32_t> tables_;  // That it has or had.
  Waiting waiting_{connection_, "drop the publication " + name_};
};

}  // namespace

// From version 18 on, PostgreSQL refuses to update a table whose identity has a generated column that is not published.
Result<> create_publication(PgConnection& connection, const PgTable& table, const std::string& name) {
  TH_TRY(table.check_publishable(connection));
  const bool has_option = connection.server_version() >= 180'000;
  for (Waiting waiting(connection, "publish it");;) {
    const auto made =
        connection.run("{}; CREATE PUBLICATION {} FOR TABLE ONLY {} WITH (publish_via_partition_root{})", kWaitBriefly,
                       name, table.name, has_option ? ", publish_generated_columns = stored" : "");
    if (made) return {};
    if (made.error().reason == kPgLocked) {
      TH_TRY(waiting.tell_of(locks_against_publishing(table.id)));
      continue;
    }
    if (made.error().retryable()) return std::unexpected(made.error());
    return fail(made.error().code, "postgres", "{}; or name a publication of the table with --publication",
                made.error().detail);
  }
}

Result<bool> drop_publication(PgConnection& connection, const std::string& name, std::uint32_t table,
                              Clock::time_point end) {
  return Dropping(connection, name, table, end).run();
}

}  // namespace th::follow
