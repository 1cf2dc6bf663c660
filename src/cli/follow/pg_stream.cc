#include "cli/follow/pg_stream.h"

#include "base/contains.h"
#include "cli/follow/stored_row.h"
#include "ingest/write/partition_key.h"

namespace th::follow {
namespace {

using enum RowChange::Kind;

// After this long without a message, a batch that was not yet due is looked at again.
constexpr Duration kIdleWait = 10ms;
constexpr Duration kCheckInterval = 5s;  // A check takes some milliseconds.
// No row of a copy has so great a number.
constexpr FeedPosition kAfterCopiedRows{0, std::uint64_t{1} << 62U};

std::string spell_position(std::uint32_t /*lane*/, FeedPosition position) {
  return fmt::format("change {} of the commit at {}", (position.minor + 1) / 2, spell_lsn(position.major));
}

}  // namespace

PgStream::PgStream(Follower& follower, PgConnection& connection, const PgTable& table, const ReadOptions& options,
                   SafePosition& safe, Lsn copied)
    : follower_(follower),
      connection_(connection),
      table_(table),
      safe_(safe),
      copied_(copied),
      sink_(follower, /*by_version=*/false, spell_position),
      rows_(follower.table().schema(), options) {}

Result<> PgStream::read(absl::FunctionRef<Result<>()> check) {
  Clock::time_point checked = Clock::now();
  for (bool idle = false; !is_stopping();) {
    const auto [message, ended] = TH_TRY(connection_.receive(idle ? kIdleWait : 0us));
    if (ended) return fail(Code::unavailable, "postgres", "PostgreSQL has ended the stream of changes");
    idle = !message;
    if (message)
      TH_TRY(std::visit([this](const auto& one) { return this->take(one); }, TH_TRY(pg::parse_message(*message))));
    TH_TRY(sink_.send_if_due(idle));
    TH_TRY(report(/*at_once=*/false));
    if (reported_ - checked < kCheckInterval) continue;
    checked = reported_;
    TH_TRY(check());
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
  received_ = keepalive.sent;
  if (!position_) TH_TRY(pass(keepalive.sent, keepalive.time_us));
  return report(keepalive.wants_reply);
}

Result<> PgStream::take(const pg::Begin& begin) {
  position_ = {begin.commit, 0};
  return begin.commit >= copied_ ? erase_gone_rows() : Result<>();
}

Result<> PgStream::take(const pg::Commit& commit) {
  position_.reset();
  received_ = commit.end;
  return pass(commit.end, commit.time_us);
}

Result<> PgStream::pass(Lsn lsn, std::int64_t time_us) {
  if (lsn >= copied_) TH_TRY(erase_gone_rows());
  if (!is_within_copy()) sink_.reach(0, {lsn, 0});
  if (lsn < copied_) return {};
  if (sink_.state().copying) {
    TH_TRY(sink_.flush());
    sink_.state().copying = false;
    sink_.state().current_us = time_us;
    return sink_.flush();
  }
  sink_.state().current_us = time_us;
  return {};
}

PgStream::Key PgStream::key_of(const PgRows::Row& row) const {
  Key key;
  for (const ColumnId id : sink_.schema().primary_key) {
    const Value& value = row.values[position_of(sink_.schema(), id)];
    const auto* const text = std::get_if<std::string_view>(&value);
    key.push_back(text != nullptr ? Key::value_type(std::string(*text)) : std::get<std::int64_t>(value));
  }
  return key;
}

Result<> PgStream::erase_gone_rows() {
  if (!is_within_copy()) return {};
  const Schema& schema = sink_.schema();
  std::vector<Value> row(schema.columns.size());
  for (FeedPosition position = kAfterCopiedRows; const Key& key : std::exchange(gone_, {})) {
    for (std::size_t at = 0; at < key.size(); ++at)
      row[position_of(schema, schema.primary_key[at])] = std::visit([](const auto& in) { return Value(in); }, key[at]);
    ++position.minor;
    TH_TRY(sink_.add({erase, 0, position}, row));
    TH_TRY(sink_.send_if_due(/*idle=*/false));
  }
  sink_.reach(0, {copied_, 0});
  return {};
}

Result<> PgStream::take(const pg::Relation& relation) {
  if (relation.id == table_.id) rows_.describe(relation.columns);
  return {};
}

Result<FeedPosition> PgStream::next_position() {
  if (!position_) return fail(Code::failed, "postgres", "PostgreSQL has sent a change outside a transaction");
  ++position_->minor;
  return *position_;
}

Result<> PgStream::take(const pg::Change& change) {
  if (change.relation != table_.id) return {};
  const FeedPosition first = TH_TRY(next_position());
  const FeedPosition second = TH_TRY(next_position());
  if (sink_.has_passed(0, second)) return {};
  const Result<> old_key = change.before ? rows_.read_key(*change.before, before_) : Result<>();
  Result<> row = change.is_update ? rows_.check_identity() : Result<>();
  if (row && change.after) row = rows_.read(*change.after, change.before, after_);
  // A row whose old key cannot be read was never stored, so its update is like an insert.
  if (const Result<>& read = change.after ? row : old_key; !read)
    TH_TRY(sink_.reject(0, first, read.error(),
                        pg::spell(change.after ? *change.after : change.before.value_or(pg::Tuple()))));

  const bool puts = change.after && row;
  // Also if the new row is set aside, no later change would reach the old key.
  const bool has_new_key = puts || (change.after && rows_.read_key(*change.after, after_));
  const bool erases =
      change.before && old_key && !(has_new_key && same_key(sink_.schema(), before_.values, after_.values));
  if (is_within_copy()) {
    if (erases) gone_.insert(key_of(before_));
    if (puts) gone_.erase(key_of(after_));
    return {};
  }
  if (erases && puts && !after_.kept.empty()) return move_with_stored_values(first, second);
  if (erases) TH_TRY(sink_.add({puts ? leave : erase, 0, first}, before_.values));
  if (puts) TH_TRY(sink_.add({after_.kept.empty() ? put : patch, 0, second, after_.kept}, after_.values));
  sink_.reach(0, second);
  return {};
}

// Only the old row has the values that the log lacks, so here the new row is stored first. If the old one has gone or
// changed when this is read again after a crash, then the new one was stored, and its partition takes it no more.
Result<> PgStream::move_with_stored_values(FeedPosition first, FeedPosition second) {
  TH_TRY(sink_.flush());
  const std::vector<rows::ColumnValues> stored = TH_TRY(read_stored_row(follower_, before_.values));
  if (!stored.empty()) {
    for (const std::uint32_t at : std::exchange(after_.kept, {}))
      after_.values[at] = value_at(stored[at], sink_.schema().columns[at].type, 0);
  }
  TH_TRY(sink_.add({stored.empty() ? patch : put, 0, first, after_.kept}, after_.values));
  TH_TRY(sink_.flush());
  TH_TRY(sink_.add({leave, 0, second}, before_.values));
  return sink_.flush();
}

// It also moves the position beyond the copy, as the log alone has every row from here on.
Result<> PgStream::take(const pg::Truncate& truncate) {
  if (!contains(truncate.relations, table_.id)) return {};
  std::ignore = TH_TRY(next_position());
  const FeedPosition position = TH_TRY(next_position());
  return sink_.has_passed(0, position) ? Result<>() : sink_.truncate(0, position);
}

}  // namespace th::follow
