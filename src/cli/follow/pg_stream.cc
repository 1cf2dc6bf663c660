#include "cli/follow/pg_stream.h"

#include "base/contains.h"
#include "cli/follow/stored_values.h"
#include "ingest/write/partition_key.h"

namespace th::follow {
namespace {

using enum RowChange::Kind;

// After this long without a message, a batch that was not yet due is looked at again.
constexpr Duration kIdleWait = 10ms;
// No row of a copy has so great a number.
constexpr FeedPosition kAfterCopiedRows{0, std::uint64_t{1} << 62U};

std::string spell_position(std::uint32_t /*lane*/, FeedPosition position) {
  return fmt::format("change {} of the commit at {}", (position.minor + 1) / 2, spell_lsn(position.major));
}

// The name of a column of the primary key whose old values the log lacks.
std::optional<std::string> unidentified_in(const pg::Relation& relation, const Schema& schema) {
  const auto places = match_columns(schema, relation.columns, &pg::Relation::Column::name);
  for (const ColumnId id : schema.primary_key) {
    const std::size_t position = position_of(schema, id);
    const std::optional<std::size_t> place = places[position];
    if (!place || !relation.columns[*place].in_identity) return schema.columns[position].name;
  }
  return std::nullopt;
}

}  // namespace

PgStream::PgStream(Follower& follower, PgConnection& connection, const PgTable& table, const ReadOptions& options,
                   PgEncoding& encoding, const PgTypes& types, SafePosition& safe, PgNotebook& notebook, PgWatch& watch,
                   Lsn start)
    : follower_(follower),
      connection_(connection),
      table_(table),
      encoding_(encoding),
      safe_(safe),
      notebook_(notebook),
      watch_(watch),
      copied_(notebook.note.copied),
      resumed_(follower.state().positions.at(0).major),
      awaits_witness_(notebook.proof.witness.time_us != 0 && start <= notebook.proof.witness.commit),
      sink_(follower, /*by_version=*/false, spell_position),
      rows_(follower.table().schema(), options, encoding, types, notebook.proof.keys),
      present_rows_(follower.table().schema(), options, encoding, types, notebook.proof.keys) {
  if (notebook.proof.witness.commit == 0) first_witness_ = {start};
  if (notebook.rows_ahead_to == PgNotebook::kUnknown) notebook.rows_ahead_to = first_look_.written;
  sink_.note_ahead([&notebook] { return notebook.encoded(); });
  sink_.before_sending([&watch] { return watch.await_durable(); });
}

void PgStream::announce() const {
  fmt::print(stderr, "Following {} from {}.\n", follower_.name(), spell_lsn(resumed_));
}

Result<> PgStream::run() {
  if (!sink_.state().copying) announce();
  const Result<> outcome = read();
  const Result<> finished = sink_.finish(outcome);
  // The last batch may not have become durable, but the one before it is stored whole.
  if (!finished && finished.error().reason == "stopped") std::ignore = follower_.save(follower_.state());
  return !outcome && outcome.error().reason == kSourceGap ? outcome : finished;
}

Result<> PgStream::read() {
  for (bool idle = false; !is_stopping();) {
    if (watch_.is_due()) TH_TRY(look());
    const auto [message, ended] = TH_TRY(connection_.receive(idle ? kIdleWait : 0us));
    if (ended) return fail(Code::unavailable, "postgres", "PostgreSQL has ended the stream of changes");
    idle = !message;
    if (message) {
      const pg::Message parsed = TH_TRY(pg::parse_message(*message));
      TH_TRY(std::visit([this](const auto& one) { return this->take(one); }, parsed));
    }
    TH_TRY(sink_.send_if_due(idle));
    TH_TRY(report(/*at_once=*/false));
  }
  return {};
}

Result<> PgStream::look() {
  if (notebook_.is_level_due()) {
    if (sink_.is_resuming() || position_) return watch_.look();
    TH_TRY(sink_.flush());
    TH_TRY(notebook_.learn_level());
  }
  reported_ = {};  // The answer to the next report shows whether the log has more.
  return watch_.look();
}

// Only a report that releases something names a position as flushed. So the server's shutdown waits for no archive.
Result<> PgStream::report(bool at_once) {
  if (!at_once && Clock::now() - reported_ < kReportInterval / 2) return {};
  reported_ = Clock::now();
  const bool is_proven = !awaits_witness_ && received_ >= resumed_;
  if (const std::optional<Lsn> safe = is_proven ? safe_.note_saved(sink_.saved().major) : std::nullopt)
    TH_TRY(connection_.send(pg::status_update(received_, *safe, /*wants_reply=*/false)));
  return connection_.send(pg::status_update(received_, 0, /*wants_reply=*/!at_once));
}

Result<> PgStream::take(const pg::Keepalive& keepalive) {
  received_ = keepalive.sent;
  if (!position_) TH_TRY(pass(keepalive.sent));
  return report(keepalive.wants_reply);
}

Result<> PgStream::take(const pg::Begin& begin) {
  if (awaits_witness_ && begin.commit >= notebook_.proof.witness.commit) {
    if (notebook_.proof.witness != PgWitness{begin.commit, begin.time_us}) return gone_back();
    awaits_witness_ = false;
  }
  begin_ = begin;
  rows_.treat_odd_keys(begin.commit < notebook_.proof.keys.learned_at ? PgRows::OddKeys::tolerate
                                                                      : PgRows::OddKeys::refuse);
  if (std::optional<PgStaleKeys>& stale = notebook_.proof.stale; !may_be_ahead()) {
    if (stale) stale->read_ahead = {};
    if (!stale && sink_.state().rejected == 0) stale.emplace();
  }
  growth_ = {begin.transaction};
  position_ = {begin.commit, 0};
  if (begin.commit >= copied_) TH_TRY(erase_gone_rows());
  sink_.begin_transaction();
  return {};
}

Result<> PgStream::take(const pg::Commit& commit) {
  position_.reset();
  sink_.end_transaction();
  received_ = commit.end;
  watch_.census().note_commit(begin_.commit, growth_);
  return pass(commit.end);
}

Result<> PgStream::pass(Lsn lsn) {
  adopt_witness(lsn);
  if (awaits_witness_) return lsn > notebook_.proof.witness.commit ? gone_back() : Result<>();
  if (lsn >= copied_) TH_TRY(erase_gone_rows());
  if (notebook_.proof.must_read_again) TH_TRY(read_again(lsn));
  if (!is_within_copy()) sink_.reach(0, {lsn, 0});
  if (lsn < std::max(copied_, resumed_) || notebook_.proof.must_read_again) return {};
  const std::optional<PgFingerprint>& fingerprint = notebook_.proof.fingerprint;
  if (fingerprint && fingerprint->truncated_by != 0 && lsn >= fingerprint->truncated_by) return truncated(table_);
  if (!TH_TRY(watch_.census().settle(lsn, table_)) || !TH_TRY(rule_out_twins(lsn))) return {};
  const std::optional<PgWatch::Look> look = watch_.reach(lsn);
  if (!look) return {};
  TH_TRY(stop_following(look->dropped));
  const bool ends_copy = sink_.state().copying;
  if (ends_copy) TH_TRY(sink_.flush());
  if (ends_copy) TH_TRY(follower_.end_copy());
  sink_.state().copying = false;
  sink_.state().current_us = look->time_us;
  if (!ends_copy) return {};
  TH_TRY(sink_.flush());
  announce();
  return {};
}

// A column that its source lacks is null in every row.
Result<> PgStream::stop_following(std::span<const std::uint32_t> dropped_columns) {
  std::optional<PgFingerprint>& fingerprint = notebook_.proof.fingerprint;
  for (const std::uint32_t position : dropped_columns) {
    TH_TRY(sink_.flush());
    if (TH_TRY(may_hold_values(follower_, position)))
      return broken_off("the column {} of {} has been dropped", sink_.schema().columns[position].name, table_.name);
    if (fingerprint) fingerprint->columns.erase(position);
  }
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

Result<> PgStream::convert(std::string& name) {
  if (encoding_.changes(name)) name = TH_TRY(encoding_.to_utf8(name)).value_or("");
  return {};
}

Result<> PgStream::take(pg::Type type) {
  TH_TRY(convert(type.schema));
  TH_TRY(convert(type.name));
  watch_.note_type(type);
  return {};
}

// The first change of a partition comes after a description of the table, and then one of the partition.
Result<> PgStream::take(pg::Relation relation) {
  for (pg::Relation::Column& column : relation.columns) TH_TRY(convert(column.name));
  partition_.reset();
  if (std::exchange(follows_relation_, relation.id == table_.id) && relation.id != table_.id) partition_ = relation;
  if (relation.id != table_.id) return {};
  rows_.describe(relation.columns);
  present_rows_.take_types_of(rows_);
  note_identity(relation);
  relation_ = relation;
  is_relation_checked_ = false;
  return {};
}

// DDL may have come and gone between two looks, but the log describes the table as each change met it.
Result<> PgStream::check_relations() {
  if (std::exchange(is_relation_checked_, true)) return {};
  TH_TRY(watch_.look_after(begin_));
  for (const std::uint32_t id : std::exchange(new_partitions_, {}))
    if (!watch_.has_partition(id)) return broken_off("a partition of {} has been dropped or detached", table_.name);
  misread_ = TH_TRY(watch_.find_misread(relation_, begin_.commit));
  return stop_following(TH_TRY(watch_.check_names(relation_, begin_.commit)));
}

Result<std::set<std::uint32_t>> PgStream::doubted_values(Lsn place, const pg::Tuple& logged,
                                                         const PgRows::Row& arranged) {
  const auto has_value = [&logged](std::size_t at) { return logged.at(at).kind != pg::Field::Kind::null; };
  for (const auto& [at, error] : misread_.breaks)
    if (has_value(at)) return std::unexpected(error);
  std::set<std::uint32_t> doubted = TH_TRY(watch_.doubted_labels(begin_, place, arranged.fields));
  for (const auto& [position, end] : misread_.swapped_to)
    if (begin_.commit < end) doubted.insert(position);
  for (const auto& [at, position] : misread_.strays)
    if (has_value(at)) doubted.insert(position);
  return doubted;
}

void PgStream::note_identity(const pg::Relation& relation) {
  unidentified_.erase(relation.id);
  if (const auto column = unidentified_in(relation, sink_.schema())) unidentified_[relation.id] = *column;
}

// A change does not name its partition. So while any identity is too narrow, each must show its whole old key.
Result<> PgStream::check_identity(const pg::Change& change) const {
  if (unidentified_.empty() || (!change.is_update && !change.before)) return {};
  const auto is_shown = [this](ColumnId id) {
    return before_.fields[position_of(sink_.schema(), id)].kind == pg::Field::Kind::text;
  };
  if (change.before && std::ranges::all_of(sink_.schema().primary_key, is_shown)) return {};
  return broken_off("the replica identity of {} or of a partition did not include {} when a row was changed",
                    table_.name, unidentified_.begin()->second);
}

void PgStream::adopt_witness(Lsn reached) {
  if (!first_witness_ || reached < resumed_) return;
  notebook_.proof.witness = *first_witness_;
  first_witness_.reset();
}

// It also makes the transaction the witness. One that lies between the last and the table's position is of another
// past.
Result<FeedPosition> PgStream::next_position() {
  if (!position_) return fail(Code::failed, "postgres", "PostgreSQL has sent a change outside a transaction");
  adopt_witness(begin_.commit);
  if (first_witness_) {
    first_witness_ = {begin_.commit, begin_.time_us};
  } else if (PgWitness& witness = notebook_.proof.witness;
             begin_.commit > witness.commit || (begin_.commit == witness.commit && witness.time_us == 0)) {
    if (begin_.commit < resumed_) return gone_back();
    witness = {begin_.commit, begin_.time_us};
  }
  ++position_->minor;
  return *position_;
}

Result<> PgStream::take(const pg::Change& change) {
  follows_relation_ = false;
  const std::optional<pg::Relation> partition = std::exchange(partition_, {});
  if (change.relation != table_.id) return {};
  if (!change.is_update) growth_.rows += change.after ? 1 : -1;
  if (partition) {
    note_identity(*partition);
    new_partitions_.push_back(partition->id);
  }
  const FeedPosition first = TH_TRY(next_position());
  const FeedPosition second = TH_TRY(next_position());
  if (sink_.has_passed(0, second)) return {};
  TH_TRY(check_relations());
  if (change.before) TH_TRY(rows_.arrange(*change.before, std::nullopt, before_));
  if (change.after) TH_TRY(rows_.arrange(*change.after, change.before, after_));
  TH_TRY(check_identity(change));
  if (change.before) std::ignore = TH_TRY(doubted_values(change.place, *change.before, before_));
  if (!change.after) return apply(change, {}, first, second);
  const std::set<std::uint32_t> doubted = TH_TRY(doubted_values(change.place, *change.after, after_));
  watch_.note_values(relation_, *change.after, begin_.commit);
  return apply(change, doubted, first, second);
}

Result<> PgStream::apply(const pg::Change& change, const std::set<std::uint32_t>& doubted, FeedPosition first,
                         FeedPosition second) {
  const Result<> old_key = change.before ? rows_.read_key(before_) : Result<>();
  const Result<> row = change.after ? rows_.read(after_) : Result<>();
  TH_TRY(rows_.check_options());
  // A row whose old key cannot be read was never stored, so its update is like an insert.
  if (const Result<>& read = change.after ? row : old_key; !read)
    TH_TRY(sink_.reject(0, first, read.error(),
                        pg::spell(change.after ? *change.after : change.before.value_or(pg::Tuple()))));

  const bool puts = change.after && row;
  // Also if the new row is set aside, no later change would reach the old key.
  const bool has_new_key = puts || (change.after && rows_.read_key(after_));
  const bool erases =
      change.before && old_key && !(has_new_key && same_key(sink_.schema(), before_.values, after_.values));
  if (has_new_key && !puts) mark_stale(&PgStaleKeys::rejected);
  if (is_within_copy()) {
    if (erases) gone_.insert(key_of(before_));
    if (puts) gone_.erase(key_of(after_));
    return {};
  }
  if (change.before && old_key) note_twin(before_);
  if (puts) note_twin(after_);
  const bool lacks_values = puts && !after_.kept.empty() && (erases || !old_key || !can_patch());
  const bool can_move = lacks_values && erases && is_in_step(before_);  // To read the source ends that.
  const bool can_keep = lacks_values && old_key && !erases && !notebook_.proof.has_had_retention && is_in_step(after_);
  bool is_doubtful = puts && !doubted.empty();
  const Lsn read_ahead_to = notebook_.proof.read_ahead_to;
  const std::optional<std::string> present =
      is_doubtful || lacks_values ? TH_TRY(watch_.read_row(begin_, after_.fields)) : std::nullopt;
  if (is_doubtful || lacks_values) notebook_.rows_ahead_to = notebook_.proof.read_ahead_to;
  // No renaming explains such a bad value. A later change has brought it, whose reject leaves the row as it was logged.
  // That does not do where the log may have given a column the value of another.
  const bool trusts_log =
      is_doubtful && misread_.swapped_to.empty() && present && present_rows_.is_bad_only_outside(*present, doubted);
  if (trusts_log) is_doubtful = false;
  const bool needs_source = is_doubtful || (lacks_values && !(trusts_log && can_keep));
  if (!needs_source) notebook_.proof.read_ahead_to = read_ahead_to;
  // A later change of the row may be rejected, which would leave it under no key.
  const bool may_miss =
      needs_source && !follower_.options().rejects.empty() && !(present && present_rows_.is_good(*present));
  const bool puts_first = lacks_values && erases && has_stopped_within(first);
  if (may_miss && can_move && !is_doubtful && !puts_first && TH_TRY(move_stored_row(first, second, read_ahead_to)))
    return {};
  if (needs_source) mark_stale(may_miss && present ? &PgStaleKeys::rejected : &PgStaleKeys::read_ahead);
  if (puts_first) return finish_old_move(present, first, second);
  if (erases) TH_TRY(sink_.add({puts ? leave : erase, 0, first}, before_.values));
  if (needs_source) {
    TH_TRY(put_present_row(present, second));
  } else if (puts) {
    TH_TRY(sink_.add({after_.kept.empty() ? put : patch, 0, second, after_.kept}, after_.values));
  }
  sink_.reach(0, second);
  return {};
}

void PgStream::mark_stale(PgStaleKeys::Filter PgStaleKeys::* filter) {
  if (std::optional<PgStaleKeys>& stale = notebook_.proof.stale)
    ((*stale).*filter).add(PgStaleKeys::key_of(sink_.schema(), after_.values));
}

// Whether the row that is stored under this key, if any, is surely the one that this transaction met.
bool PgStream::is_in_step(const PgRows::Row& row) {
  const std::optional<PgStaleKeys>& stale = notebook_.proof.stale;
  return can_patch() || (stale && !stale->may_have(PgStaleKeys::key_of(sink_.schema(), row.values)));
}

// Whether each stored row is surely the one that this transaction met: none has missed a change, expired or run ahead.
bool PgStream::can_patch() {
  return sink_.state().rejected == 0 && !notebook_.proof.has_had_retention && !may_be_ahead();
}

bool PgStream::may_be_ahead() const {
  return notebook_.proof.must_read_again || begin_.commit < notebook_.proof.read_ahead_to;
}

// Only the source has the values that the log lacks or leaves in doubt. It may have changed the row since, so the whole
// row is taken.
Result<> PgStream::put_present_row(const std::optional<std::string>& line, FeedPosition position) {
  if (!line) return sink_.add({erase, 0, position}, after_.values);
  return present_rows_.put(*line, sink_, position);
}

// Whether an earlier follower's last batch, or its last saved one, ended with the `first` half of a change.
bool PgStream::has_stopped_within(FeedPosition first) {
  const FeedState& state = sink_.state();
  return state.positions.at(0) == first || (state.sent.contains(0) && state.sent.at(0) == first);
}

// Release 0.7.0 moves a row with long values in two batches, the new row first. Its partition may have passed that
// position, so the halves keep their order. They keep their batches too, by which the next follower knows such a move.
//
// Our own batch ends there only if the present row was bad. Should it be good by now, a later change brings it.
Result<> PgStream::finish_old_move(const std::optional<std::string>& line, FeedPosition first, FeedPosition second) {
  TH_TRY(put_present_row(line, first));
  sink_.reach(0, first);
  TH_TRY(sink_.flush());
  TH_TRY(sink_.add({leave, 0, second}, before_.values));
  return sink_.flush();
}

// The row takes its stored long values along, so nothing has been read ahead after all. It is false if they cannot be
// had: a batch that is sent again must not be cut short.
Result<bool> PgStream::move_stored_row(FeedPosition first, FeedPosition second, Lsn read_ahead_to) {
  if (sink_.is_resuming()) return false;
  TH_TRY(sink_.flush());
  const std::vector<rows::ColumnValues> stored = TH_TRY(read_stored_row(follower_, before_.values));
  if (stored.empty()) return false;
  notebook_.proof.read_ahead_to = read_ahead_to;
  for (const std::uint32_t position : after_.kept)
    after_.values[position] = value_at(stored.at(position), sink_.schema().columns[position].type, 0);
  TH_TRY(sink_.add({leave, 0, first}, before_.values));
  TH_TRY(sink_.add({put, 0, second}, after_.values));
  sink_.reach(0, second);
  return true;
}

// It also moves the position beyond the copy, as the log alone has every row from here on.
Result<> PgStream::take(const pg::Truncate& truncate) {
  follows_relation_ = false;
  partition_.reset();
  if (!contains(truncate.relations, table_.id)) return {};
  growth_ = {begin_.transaction, /*empties=*/true};
  std::ignore = TH_TRY(next_position());
  const FeedPosition position = TH_TRY(next_position());
  if (sink_.has_passed(0, position)) return {};
  TH_TRY(watch_.look_after(begin_));
  std::optional<PgFingerprint>& fingerprint = notebook_.proof.fingerprint;
  if (fingerprint && fingerprint->truncated_in == begin_.transaction) fingerprint->truncated_by = 0;
  return sink_.truncate(0, position);
}

Result<> PgCopiedRows::arrange(std::string_view line) {
  pg::parse_copy_line(line_ = line, tuple_);
  return rows_.arrange(tuple_, std::nullopt, row_);
}

Result<std::optional<std::uint64_t>> PgCopiedRows::key_of(std::string_view line) {
  TH_TRY(arrange(line));
  return rows_.read_key(row_) ? std::optional(PgStaleKeys::key_of(rows_.schema(), row_.values)) : std::nullopt;
}

Result<> PgCopiedRows::put(std::string_view line, ChangeSink& sink, FeedPosition position) {
  TH_TRY(arrange(line));
  const Result<> read = rows_.read(row_);
  TH_TRY(rows_.check_options());
  return read ? sink.add({RowChange::Kind::put, 0, position}, row_.values)
              : sink.reject(0, position, read.error(), pg::spell(tuple_));
}

}  // namespace th::follow
