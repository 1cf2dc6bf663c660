#include "cli/follow/pg_stream.h"

#include "base/contains.h"
#include "cli/follow/pg_slots.h"
#include "ingest/write/partition_key.h"

namespace th::follow {
namespace {

// After this long without a message, a batch that was not yet due is looked at again.
constexpr Duration kIdleWait = 10ms;

std::string spell_position(std::uint32_t /*lane*/, FeedPosition position) {
  return fmt::format("change {} of the commit at {}", (position.minor + 1) / 2, spell_lsn(position.major));
}

}  // namespace

PgStream::PgStream(Follower& follower, PgConnection& connection, PgMirror& mirror, PgWatch& watch, PgRows& rows,
                   PgEncoding& encoding, SafePosition& safe, std::function<Bytes()> note)
    : follower_(follower),
      connection_(connection),
      mirror_(mirror),
      watch_(watch),
      rows_(rows),
      encoding_(encoding),
      safe_(safe),
      table_(mirror.catalog.table),
      counter_(
          {table_, PgColumns::match(follower.table().schema(), watch.last(), mirror.catalog.numbers).unique_columns()},
          mirror.count),
      sink_(follower, /*by_version=*/false, spell_position) {
  sink_.note_ahead(std::move(note));
  sink_.before_sending([&watch] { return watch.see_expected(); });
}

Result<> PgStream::run() {
  const Result<> outcome = watch_.explain(read());
  const Result<> finished = sink_.finish(outcome);
  // The last batch may have been held back, but the one before it is stored whole.
  if (!finished && finished.error().reason == "stopped") std::ignore = follower_.save(follower_.state());
  return finished;
}

// Neither a signal nor a verdict may cut a transaction of which a part is stored.
bool PgStream::is_done() {
  if (transaction_) return is_stopping() && sink_.state().sent.empty();
  const bool only_completes = follower_.is_finishing() || watch_.only_completes();
  return is_stopping() || (only_completes && mirror_.is_whole_at(sink_.state().positions.front().major));
}

Result<> PgStream::read() {
  for (bool idle = false; !is_done();) {
    if (!transaction_ && watch_.is_due()) {
      TH_TRY(watch_.look());
      reported_ = {};  // The answer to the next report shows whether the log has more.
    }
    const std::optional<pg::Message> message = TH_TRY(receive_message(connection_, idle ? kIdleWait : 0us));
    idle = !message;
    if (message) {
      TH_TRY(std::visit([this](const auto& one) { return this->take(one); }, *message));
      counter_.take(*message);
    }
    TH_TRY(sink_.send_if_due(idle));
    TH_TRY(report(/*at_once=*/false));
  }
  return {};
}

// Only a report that releases something names a position as flushed. So the server's shutdown waits for no archive.
Result<> PgStream::report(bool at_once) {
  if (!at_once && Clock::now() - reported_ < kReportInterval / 2) return {};
  reported_ = Clock::now();
  if (const std::optional<Lsn> safe = safe_.note_saved(sink_.saved().major))
    TH_TRY(connection_.send(pg::status_update(received_, *safe, /*wants_reply=*/false)));
  return connection_.send(pg::status_update(received_, 0, /*wants_reply=*/!at_once));
}

Result<> PgStream::take(const pg::Keepalive& keepalive) {
  if (!transaction_) pass(keepalive.sent);
  received_ = keepalive.sent;
  return report(keepalive.wants_reply);
}

Result<> PgStream::take(const pg::Begin& begin) {
  transaction_ = begin;
  numbers_ = 0;
  sink_.begin_transaction();
  return {};
}

Result<> PgStream::take(const pg::Commit& commit) {
  // A connection that breaks meanwhile must not cut the transaction. The next reading notices that.
  TH_TRY(sink_.end_transaction([this] { std::ignore = report(/*at_once=*/false); }));
  transaction_.reset();
  pass(received_ = commit.end);
  return {};
}

void PgStream::pass(Lsn lsn) {
  sink_.reach(0, {lsn, 0});
  if (const std::optional<std::int64_t> time_us = watch_.reach(lsn)) sink_.state().current_us = *time_us;
}

Result<> PgStream::take(pg::Relation relation) {
  TH_TRY(encoding_.convert_names(relation));
  described_.push_back(std::move(relation));
  return {};
}

// The first change of a partition comes after a description of the table that it is published as, and one of itself.
// Only that shows a partition which has come and gone between two looks.
Result<> PgStream::check_described(std::uint32_t changed) {
  for (const pg::Relation& relation : std::exchange(described_, {})) {
    if (changed != table_) {
      if (std::ranges::count(watch_.last().parts, relation.id, &PgLook::Part::id) == 0) continue;
      return needs_copy("{} has been published as a part of another table", watch_.last().name);
    }
    TH_TRY(watch_.see_expected());
    if (relation.id != table_) {
      const bool has_gone = std::ranges::count(watch_.last().parts, relation.id, &PgLook::Part::id) == 0;
      if (has_gone && watch_.only_completes()) continue;
      TH_TRY(judge_partition(watch_.last(), relation.id, transaction_.value_or(pg::Begin()).transaction));
    } else if (!rows_.describe(relation.columns)) {
      return needs_copy("the log of {} lacks a followed column", watch_.last().name);
    }
    unidentified_.erase(relation.id);
    if (const auto position = rows_.find_unidentified(relation.columns)) unidentified_[relation.id] = *position;
  }
  return {};
}

Result<> PgStream::take(const pg::Change& change) {
  if (!transaction_) return fail(Code::failed, "postgres", "PostgreSQL has sent a change outside a transaction");
  const pg::Begin begin = *transaction_;
  if (change.relation == table_) watch_.expect(begin.transaction);
  TH_TRY(check_described(change.relation));
  if (change.relation != table_) return {};
  if (begin.commit >= mirror_.witness.commit) mirror_.witness = {begin.commit, begin.time_us};
  const FeedPosition first{begin.commit, ++numbers_};
  const FeedPosition second{begin.commit, ++numbers_};
  if (sink_.has_passed(0, second)) return {};
  if (change.before) TH_TRY(rows_.arrange(*change.before, std::nullopt, before_));
  if (change.after) TH_TRY(rows_.arrange(*change.after, change.before, after_));
  if (const std::optional<std::size_t> lacking = find_lack(change)) {
    TH_TRY(watch_.see_expected());
    return judge_lack(watch_.last(), sink_.schema().columns[*lacking].name);
  }
  return apply(change, first, second);
}

// A change does not name its partition. So while any identity is too narrow, each must show its whole old key.
std::optional<std::size_t> PgStream::find_lack(const pg::Change& change) const {
  using enum pg::Field::Kind;
  const bool must_show_key = !unidentified_.empty() && (change.is_update || change.before);
  if (must_show_key && !change.before) return unidentified_.begin()->second;
  if (change.before) {
    for (const ColumnId id : sink_.schema().primary_key) {
      const std::size_t position = position_of(sink_.schema(), id);
      const pg::Field::Kind kind = before_.fields[position].kind;
      if (kind == unchanged || (kind == null && must_show_key)) return position;
    }
  }
  if (!change.after) return std::nullopt;
  const auto left_out = std::ranges::find(after_.fields, unchanged, &pg::Field::kind);
  if (left_out == after_.fields.end()) return std::nullopt;
  return left_out - after_.fields.begin();
}

// A row whose key cannot be read was never stored. One whose update is set aside goes, as a new copy would lack it too.
Result<> PgStream::apply(const pg::Change& change, FeedPosition first, FeedPosition second) {
  const Result<> row = change.after ? rows_.read(after_) : Result<>();
  const bool puts = change.after && row;
  PgRows::Row& old = change.before ? before_ : after_;
  const bool may_erase = change.before || (change.is_update && !puts);
  const Result<> old_key = may_erase ? rows_.read_key(old) : Result<>();
  TH_TRY(rows_.check_options());
  if (const Result<>& read = change.after ? row : old_key; !read) {
    const pg::Tuple tuple = change.after.value_or(change.before.value_or(pg::Tuple()));
    TH_TRY(sink_.reject(0, first, read.error(), pg::spell(tuple)));
  }
  if (may_erase && old_key && !(puts && same_key(sink_.schema(), old.values, after_.values)))
    TH_TRY(sink_.add({RowChange::Kind::erase, 0, first}, old.values));
  if (puts) TH_TRY(sink_.add({RowChange::Kind::put, 0, second}, after_.values));
  sink_.reach(0, second);
  return {};
}

Result<> PgStream::take(const pg::Truncate& truncate) {
  described_.clear();
  if (!contains(truncate.relations, table_)) return {};
  return needs_copy("{} has been truncated", watch_.last().name);
}

}  // namespace th::follow
