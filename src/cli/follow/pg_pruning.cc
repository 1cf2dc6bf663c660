#include "cli/follow/pg_pruning.h"

#include "base/hash.h"
#include "cli/follow/pg_catalog.h"

namespace th::follow {
namespace {

constexpr Duration kLongestWaitForSender = 10s;

// If the server has no sender of its log to spare, `session` gives up its own. It then takes only SQL, and keeps its
// marks.
Result<PgConnection> open_reader(PgConnection& session, const std::string& url) {
  Result<PgConnection> reader = PgConnection::open(url);
  if (reader || !reader.error().retryable()) return reader;
  PgConnection heir = TH_TRY(PgConnection::open(url, PgConnection::Use::only_sql));
  std::ignore = TH_TRY(
      heir.run("SELECT pg_advisory_lock_shared(classid::int, objid::int) FROM pg_locks WHERE locktype = 'advisory' "
               "AND objsubid = 2 AND pid = {}",
               session.pid()));
  std::ignore = TH_TRY(session.run("SELECT"));  // So both have reached one run of the server.
  session = std::move(heir);
  for (const Clock::time_point end = Clock::now() + kLongestWaitForSender;
       !reader && !is_stopping() && Clock::now() < end;) {
    pause_for(100ms);
    reader = PgConnection::open(url);
  }
  return reader;
}

}  // namespace

std::unexpected<Error> PgPruningCheck::in_doubt(std::string_view cause) const {
  if (has_lost_partition_) return partition_gone(look_);
  return broken_off("a partition of {} has been truncated or written anew, and the log cannot tell which ({})",
                    look_.name, cause);
}

template <class T>
Result<T> PgPruningCheck::or_doubt(Result<T> outcome) const {
  if (outcome || outcome.error().retryable()) return outcome;
  return in_doubt(outcome.error().detail);
}

Result<> PgPruningCheck::check_log_is_kept() const {
  const std::optional<Lsn> start = TH_TRY(session_.slots.start_of(earlier_.slot));
  if (!start || *start > position_) return in_doubt("its slot is lost, or had to make room for the copy's");
  return {};
}

// The rows that they have brought must not make up for rows that have gone.
Result<> PgPruningCheck::count_new_parts(const std::string& url) {
  const std::vector<PgLook::Part> parts = new_parts(earlier_.catalog, look_);
  if (has_lost_partition_ || std::ranges::none_of(parts, &PgLook::Part::was_attached)) return {};
  new_parts_.emplace(TH_TRY(or_doubt(PgNewParts::count(session_.connection, url, look_, key_, parts))));
  return {};
}

Result<> PgPruningCheck::compare(const std::string& url, PgRowCount copied) {
  const PgLook now = TH_TRY(TH_TRY(PgCatalog::open(session_.connection, session_.table, earlier_.publication)).look());
  if (checksum(now.publication) != earlier_.catalog.publication_hash) return in_doubt("its publication has changed");
  PgRowCount logged = earlier_.count;
  PgRowCounter counter({look_.table, key_}, logged);
  // A partition is described just before its first change. One that has come and gone took its rows along.
  bool is_of_no_part = false;
  const auto check_part = [&](const pg::Message& message) -> Result<> {
    if (const auto* const relation = std::get_if<pg::Relation>(&message))
      is_of_no_part = is_of_no_part || std::ranges::count(look_.parts, relation->id, &PgLook::Part::id) == 0;
    if (std::holds_alternative<pg::Truncate>(message)) is_of_no_part = false;
    const auto* const change = std::get_if<pg::Change>(&message);
    if (change == nullptr || !std::exchange(is_of_no_part, false) || change->relation != look_.table) return {};
    return partition_gone(look_);
  };
  PgConnection reader = TH_TRY(open_reader(session_.connection, url));
  TH_TRY(read_log_again(
      reader, earlier_, position_,
      [&](const pg::Message& message) -> Result<bool> {
        if (!has_lost_partition_) TH_TRY(check_part(message));
        if (new_parts_) TH_TRY(or_doubt(new_parts_->take(message)));
        return counter.take(message) >= copied.through;
      },
      [this](std::string_view cause) { return in_doubt(cause); }));
  std::ignore = TH_TRY(session_.connection.run("SELECT"));  // So both have reached one run of the server.
  if (!new_parts_) return judge_rows(earlier_.catalog, look_, {logged.sum, copied.sum});
  TH_TRY(or_doubt(new_parts_->finish()));
  return judge_rows(earlier_.catalog, look_,
                    {logged.sum, copied.sum - new_parts_->brought(), new_parts_->lacked_rows()});
}

}  // namespace th::follow
