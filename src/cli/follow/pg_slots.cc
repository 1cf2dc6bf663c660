#include "cli/follow/pg_slots.h"

#include <absl/strings/str_replace.h>

#include "base/hash.h"
#include "cli/follow/pg_encoding.h"
#include "cli/follow/pg_publications.h"
#include "cli/follow/pg_sources.h"
#include "cli/printing.h"

namespace th::follow {
namespace {

// Rather than hold up the stream, a publication stays for later. After the end there is no later.
constexpr Duration kLongestWaitToUnpublish = 10s;
constexpr Duration kLongestWaitAtTheEnd = 30s;

// A restored cluster has its original's feed, and must not take the slot from under that. So each connection also bears
// its cluster's mark, and only the cluster that has begun the feed ends those of another.
Result<> check_no_other_cluster(Follower& follower, PgConnection& connection, std::uint64_t feed) {
  const std::uint64_t kind = checksum(slot_prefix_of(feed)) & INT32_MAX;
  const std::uint64_t own = *follower.options().client.cluster & INT32_MAX;
  const auto others = TH_TRY(connection.run(
      "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND classid = {} AND objid <> {} AND objsubid = 2", kind,
      own));
  if (others.empty() || feed == new_feed_id(follower)) {
    std::ignore = TH_TRY(connection.run("SELECT pg_advisory_lock_shared({}, {})", kind, own));
    return {};
  }
  return fail(Code::conflict, "other_cluster",
              "another cluster follows {0} with the same slot, as after a restore. To take its place, stop its "
              "follower first. To follow beside it, run `tallyhost source forget {1} {2}`, and give --copy-again once",
              printable(follower.name()), follower.table().name(), load::shell_word(follower.name()));
}

}  // namespace

// The shared lock only marks the connection. Those that bear the mark or hold a slot are listed before the fence, so a
// follower that was paused ends no connection of its successor.
Result<PgSlots> PgSlots::claim(Follower& follower, PgConnection& connection, std::uint64_t feed) {
  TH_TRY(check_no_other_cluster(follower, connection, feed));
  PgSlots slots(connection, follower.options().place, slot_prefix_of(feed));
  const std::uint64_t high = feed >> 33U;
  const std::uint64_t low = feed & INT32_MAX;
  const std::string others = fmt::format(
      "pg_stat_activity WHERE pid <> pg_backend_pid() AND usename = session_user AND pid IN (SELECT pid FROM pg_locks "
      "WHERE locktype = 'advisory' AND classid = {} AND objid = {} AND objsubid = 2 UNION SELECT active_pid FROM "
      "pg_replication_slots WHERE starts_with(slot_name, '{}'))",
      high, low, slots.prefix_);
  const auto earlier = TH_TRY(
      connection.run("SELECT pg_advisory_lock_shared({}, {}); SELECT pid, backend_start FROM {}", high, low, others));
  if (!follower.is_closed()) TH_TRY(follower.save(follower.state()));
  for (const auto& row : earlier) {
    const std::string one = fmt::format("{} AND pid = {} AND backend_start = '{}'", others, row.at(0), row.at(1));
    while (!TH_TRY(connection.run("SELECT pg_terminate_backend(pid) FROM {}", one)).empty()) pause_for(10ms);
  }
  return slots;
}

Result<std::optional<Lsn>> PgSlots::start_of(const std::string& slot) const {
  const auto rows =
      TH_TRY(connection_->run("SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = '{}' AND "
                              "wal_status IS DISTINCT FROM 'lost'",
                              slot));
  return rows.empty() ? std::nullopt : std::optional(parse_lsn(rows[0].at(0)));
}

Result<bool> PgSlots::has_room() const {
  return connection_->has_row("pg_replication_slots HAVING count(*) < current_setting('max_replication_slots')::int");
}

Result<PgConnection::Rows> PgSlots::list(std::string_view column, std::string_view from,
                                         const std::string& kept) const {
  return connection_->run("SELECT quote_ident({0}) FROM {1} WHERE starts_with({0}, '{2}') AND {0} <> '{3}'", column,
                          from, prefix_, kept);
}

Result<> PgSlots::drop_slots(const std::string& kept) const {
  for (const auto& row : TH_TRY(list("slot_name", "pg_replication_slots", kept)))
    std::ignore = TH_TRY(connection_->run("DROP_REPLICATION_SLOT {} WAIT", row.at(0)));
  return {};
}

Result<std::vector<std::string>> PgSlots::drop_publications(const std::string& kept, std::uint32_t table,
                                                            Duration patience) const {
  const Clock::time_point end = Clock::now() + patience;
  std::vector<std::string> left;
  for (const auto& row : TH_TRY(list("pubname", "pg_publication", kept))) {
    // That opens its table. See start_replication().
    PgConnection other = TH_TRY(PgConnection::open(url_, PgConnection::Use::only_sql));
    if (!TH_TRY(drop_publication(other, row.at(0), table, end))) left.push_back(row.at(0));
  }
  return left;
}

Result<> PgSlots::drop_others(const std::string& kept, std::uint32_t table) const {
  TH_TRY(drop_slots(kept));
  for (const std::string& name : TH_TRY(drop_publications(kept, table, kLongestWaitToUnpublish)))
    fmt::print(stderr, "The publication {} stays until the next start or copy.\n", name);
  return {};
}

Result<> PgSlots::drop_all(std::uint32_t table) const {
  TH_TRY(drop_slots());
  for (const std::string& name : TH_TRY(drop_publications("", table, kLongestWaitAtTheEnd)))
    fmt::print(stderr, "The slot is gone, but its publication stays. In a quiet moment, run: DROP PUBLICATION {}\n",
               name);
  return {};
}

Result<> start_replication(PgConnection& connection, const std::string& slot, const std::string& publication,
                           Lsn from) {
  const auto raw = TH_TRY(connection.run("{}; SELECT {}", PgEncoding::kRaw, TH_TRY(connection.literal(publication))));
  // The plugin takes a list of names in a literal that knows no backslashes.
  std::ignore = TH_TRY(
      connection.run(R"(START_REPLICATION SLOT {} LOGICAL {} (proto_version '1', publication_names '"{}"'))", slot,
                     spell_lsn(from), absl::StrReplaceAll(raw.at(0).at(0), {{"\"", "\"\""}, {"'", "''"}})));
  return {};
}

Result<std::optional<pg::Message>> receive_message(PgConnection& connection, Duration timeout) {
  const auto [message, ended] = TH_TRY(connection.receive(timeout));
  if (ended) return fail(Code::unavailable, "postgres", "PostgreSQL has ended the stream of changes");
  if (!message) return std::nullopt;
  return TH_TRY(pg::parse_message(*message));
}

Result<> read_log_again(PgConnection& connection, const PgMirror& mirror, Lsn from,
                        const std::function<Result<bool>(const pg::Message&)>& take,
                        const std::function<std::unexpected<Error>(std::string_view cause)>& unreadable) {
  TH_TRY(start_replication(connection, mirror.slot, mirror.publication, from));
  for (Clock::time_point asked; !is_stopping();) {
    if (Clock::now() - asked >= kReportInterval / 10) {
      asked = Clock::now();
      TH_TRY(connection.send(pg::status_update(0, 0, /*wants_reply=*/true)));
    }
    const auto message = receive_message(connection, kReportInterval / 10);
    if (!message && !message.error().retryable()) return unreadable(message.error().detail);
    if (const std::optional<pg::Message>& next = TH_TRY(message); next && TH_TRY(take(*next))) return {};
  }
  return fail(Code::unavailable, "stopped", "the command was stopped");
}

}  // namespace th::follow
