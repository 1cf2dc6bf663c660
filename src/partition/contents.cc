#include "partition/contents.h"

#include "base/codec.h"
#include "base/contains.h"
#include "partition/apply_changes.h"
#include "partition/manifest.h"
#include "partition/restore.h"
#include "partition/source_traces.h"
#include "partition/taken_rows.h"
#include "partition/turns.h"
#include "rows/block/loose_name.h"
#include "rows/column/history.h"
#include "rows/column/scan_spec.h"

namespace th {
namespace {

// What the proposer is told. It is the same on every replica, unlike the error of a Result<Outcome>.
using Outcome = Result<WriteOutcome>;

// An Outcome, so that a function which returns a Result<Outcome> cannot take it for a fault of this replica.
Outcome unknown_table(TableId table) {
  return fail(Code::not_found, "unknown_table", "table {} does not exist on this partition", table);
}

Bytes no_table_for_rows(const Contents& contents, TableId table) {
  return encode(Outcome(missing_table(contents.dropped, table)));
}

// `required` says which columns must have a value.
template <class Required>
Result<EncodedRows> open_complete(const rows::Table& table, std::string_view bytes, Required required) {
  EncodedRows rows = TH_TRY(table.open_rows(bytes));
  for (std::uint32_t position = 0; position < table.shape().columns(); ++position) {
    const Column& column = table.shape().schema.columns[position];
    if (required(column) && rows.has_null(position))
      return fail(Code::bad_request, "bad_batch", "column '{}' needs a value", column.name);
  }
  return rows;
}

// A row without a version would count as stale. Only the node that took the write can refuse all of it for that.
Result<> check_version_by(const rows::Table& table, std::optional<ColumnId> known) {
  const Schema& schema = table.shape().schema;
  if (!known || !schema.version_by || *known == schema.version_by) return {};
  return fail(Code::unavailable, "newer_schema", "the table has just been given the version_by '{}'",
              schema.find(schema.version_by)->name);
}

// A node that does not know of the column `_fee` stores a field of that name in `fee`.
Result<> check_names(const rows::Table& table, std::uint32_t known_columns, std::uint64_t names_version) {
  if (known_columns > 0 && names_version < *table.shape().schema.names_version)
    return fail(Code::unavailable, kNamesMoved, "a column of the table has just been given the name of another");
  const std::vector<Column>& columns = table.shape().schema.columns;
  for (std::size_t later = known_columns; known_columns > 0 && later < columns.size(); ++later) {
    if (columns[later].is_hole()) continue;
    const std::string loose = loose_name(columns[later].name);
    if (std::ranges::any_of(std::span(columns).first(known_columns),
                            [&](const Column& known) { return loose_name(known.name) == loose; }))
      return fail(Code::unavailable, "newer_schema", "the table has just been given the column '{}'",
                  columns[later].name);
  }
  return {};
}

// An empty field is a null once its column allows that, and a dropped column takes no value.
Result<> check_reading(const rows::Table& table, std::uint64_t unconfirmed_version) {
  if (unconfirmed_version == 0 || unconfirmed_version >= table.shape().last_change) return {};
  return fail(Code::unavailable, kColumnsNewer, "a column of the table has just been changed");
}

// Says that the table has had a stage. No node serves from a catalog that is nearly as old as this note gets.
WriteId id_of_staging(TableId table) { return id_of_note("staged", table, 0); }
constexpr Duration kStagingRetention = std::chrono::days(1);

template <class Write>
Result<bool> is_below_floor(Contents& contents, const Write& write) {
  return write.catalog_version < contents.tables.all().at(write.table).floor;
}

// A delete adds nothing that a drop could erase, and so names no version before level 3. But a swap would undo it, and
// its node may have missed both the upgrade and the stage.
Result<bool> is_below_floor(Contents& contents, const DeleteRows& erase) {
  if (erase.catalog_version.is_left_out())
    return TH_TRY(contents.writes.recall(id_of_staging(erase.table))).has_value();
  return *erase.catalog_version < contents.tables.all().at(erase.table).floor;
}

Bytes below_floor() {
  return encode(Outcome(fail(Code::unavailable, kTableClosing,
                             "the table may be about to be replaced or dropped, or to get a shorter retention")));
}

// An outcome is remembered, so that of an earlier release's entry must stay as it was.
void forget_ties(WriteOutcome& outcome) {
  outcome.ties = {};
  outcome.tied_rows = {};
}

Result<Outcome> change(Contents& contents, Contents::UserTable& user, const WriteRows& write) {
  rows::Table& table = user.rows;
  const auto current =
      write.on_conflict == OnConflict::replace ? check_version_by(table, write.version_by) : Result<>();
  if (!current) return Outcome(std::unexpected(current.error()));
  const auto batch = open_complete(table, write.rows, [](const Column& column) { return !column.nullable; });
  if (!batch) return Outcome(std::unexpected(batch.error()));
  if (write.source && batch->rows() > 0) {
    std::vector<Value> scratch;
    const std::span<const Value> first = batch->row(0, scratch);
    const SourceKey key = source_key(table.shape().schema, first);
    if (write.source->wanted && TH_TRY(is_source_held(contents.writes, write.table, key)))
      return Outcome(fail(Code::unavailable, "being_deleted", "a file with the same first row is being deleted"));
    if (!TH_TRY(contents.old_claims_of(user).swap(table, first, *write.source)))
      return Outcome(fail(Code::unavailable, kSourceChanged, "another file has just claimed the first row"));
  }
  if (user.old_claims && write.on_conflict == OnConflict::replace)
    TH_TRY(user.old_claims->prolong(table.shape(), *batch));
  const rows::RowSet outdated =
      TH_TRY(contents.deleted.outdated(table.shape(), user.scope_of(write), *batch, *write.erased));
  WriteOutcome outcome = TH_TRY(table.write(*batch, write.on_conflict, write.today_us, outdated));
  if (!*write.counts_ties) forget_ties(outcome);
  if (*write.has_no_source && outcome.inserted > 0) user.has_plain_rows = write.has_no_source;
  if (!*write.has_no_source) user.end_watch();
  return Outcome(std::move(outcome));
}

Result<EncodedRows> open_keyed(const rows::Table& table, std::string_view bytes) {
  return open_complete(table, bytes,
                       [&](const Column& column) { return contains(table.shape().schema.primary_key, column.id); });
}

Result<Outcome> change(Contents& contents, Contents::UserTable& user, const UpdateRows& update) {
  rows::Table& table = user.rows;
  const auto current = check_version_by(table, update.version_by);
  if (!current) return Outcome(std::unexpected(current.error()));
  const auto batch = open_keyed(table, update.rows);
  if (!batch) return Outcome(std::unexpected(batch.error()));
  if (!update.given.fits(batch->rows()) || update.most_bytes > EncodedRows::kMostBytes)
    return Outcome(fail(Code::bad_request, "bad_batch", "an update is malformed"));
  if (user.old_claims) TH_TRY(user.old_claims->prolong(table.shape(), *batch));
  const rows::RowSet outdated = TH_TRY(contents.deleted.outdated(table.shape(), user.scope_of(update), *batch));
  using enum rows::Fill;
  const rows::Fill fill = !*update.fills ? no : *update.fills_unless_older ? unless_older : from_any_version;
  Outcome outcome = TH_TRY(table.update(*batch, update.given, update.most_bytes, update.today_us, outdated, fill));
  if (outcome && !*update.counts_ties) forget_ties(*outcome);
  if (*update.has_no_source && outcome && outcome->inserted > 0) user.has_plain_rows = update.has_no_source;
  if (!*update.has_no_source) user.end_watch();
  return outcome;
}

Result<Outcome> change(Contents& contents, Contents::UserTable& user, const DeleteRows& erase) {
  rows::Table& table = user.rows;
  const Schema& schema = table.shape().schema;
  const auto current = check_version_by(table, erase.version_by);
  if (!current) return Outcome(std::unexpected(current.error()));
  const auto keys = check_values(*schema.find(schema.partition_by), erase.partition_keys);
  if (!keys) return Outcome(std::unexpected(keys.error()));
  const auto batch = open_keyed(table, erase.primary_keys);
  if (!batch) return Outcome(std::unexpected(batch.error()));
  if (user.old_claims) TH_TRY(user.old_claims->erase(table.shape(), erase.partition_keys, *batch));
  WriteOutcome outcome;
  if (*erase.of_mirror || (schema.version_by && erase.keep_us != 0)) {
    const std::int64_t until_us = contents.writes.surely_after(*erase.of_mirror ? kForEver : erase.keep_us);
    outcome = TH_TRY(
        contents.deleted.erase(table, user.scope_of(erase), erase.partition_keys, *batch, until_us, *erase.of_mirror));
  } else {
    outcome.deleted = TH_TRY(table.erase(erase.partition_keys, *batch));
  }
  if (*erase.marks_table && outcome.deleted > 0) TH_TRY(contents.deleted.mark(erase.table));
  if (*erase.of_mirror && outcome.deleted > 0) TH_TRY(contents.deleted.mark(*erase.first_generation));
  return Outcome(std::move(outcome));
}

// Leaves out the rows that are not in `fresh`, and counts them as duplicates.
Result<Outcome> change_only(Contents& contents, Contents::UserTable& user, WriteRows write,
                            const std::vector<std::uint32_t>& fresh) {
  const Bytes all = std::exchange(write.rows, {});
  const Result<EncodedRows> batch = user.rows.open_rows(all);
  if (!batch) return Outcome(std::unexpected(batch.error()));
  if (!fresh.empty() && fresh.back() >= batch->rows())
    return Outcome(fail(Code::bad_request, "bad_batch", "a write has more positions than rows"));
  RowBatchBuilder builder(user.rows.shape().schema);
  std::vector<Value> scratch;
  for (const std::uint32_t row : fresh) builder.append(batch->row(row, scratch));
  const std::uint32_t left_out = batch->rows() - builder.rows();
  write.rows = std::move(builder).finish();
  Outcome outcome = TH_TRY(change(contents, user, write));
  if (!outcome) return outcome;
  if (outcome->conflicts == 0) outcome->duplicates += left_out;
  for (std::uint32_t& row : outcome->conflicting_rows) row = fresh[row];
  std::vector<std::uint32_t> tied = *outcome->tied_rows;
  for (std::uint32_t& row : tied) row = fresh[row];
  outcome->tied_rows.set(3, std::move(tied));
  return outcome;
}

// For a piece of a file whose rows have just been taken.
Result<Outcome> finish_piece(Contents& contents, Contents::UserTable& user, const WriteRows& write,
                             WriteOutcome outcome, std::int64_t place) {
  if (!write.trace.is_left_out()) TH_TRY(leave_trace(contents.writes, write.table, *write.trace, place));
  if (write.superseded.is_left_out()) return Outcome(std::move(outcome));
  DeleteRows erase{.primary_keys = write.superseded->primary_keys, .keep_us = write.superseded->keep_us};
  erase.partition_keys = no_keys(user.rows.shape().schema);
  const Outcome erased = TH_TRY(change(contents, user, erase));
  if (!erased) return erased;
  outcome.deleted = erased->deleted;
  return Outcome(std::move(outcome));
}

// Like change(), but takes each row of a source once.
template <class Write>
Result<Outcome> change_once(Contents& contents, Contents::UserTable& user, const Write& write, std::int64_t place) {
  if (!TH_TRY(admit_turns(contents.writes, write.table, *write.turns, place)))
    return Outcome(write.first_generation.is_left_out() ? source_fenced() : overtaken());
  if constexpr (requires { write.span; }) {
    if (!write.span) return change(contents, user, write);
    const TakenRows taken = TH_TRY(TakenRows::recall(contents.writes, write.table, *write.span));
    if (const Result<> admitted = taken.admit(); !admitted) return Outcome(std::unexpected(admitted.error()));
    const Outcome outcome = TH_TRY([&] {
      if constexpr (std::is_same_v<Write, WriteRows>) {
        if (const auto fresh = taken.new_rows()) return change_only(contents, user, write, *fresh);
      }
      return change(contents, user, write);
    }());
    if (!outcome || outcome->conflicts > 0) return outcome;
    TH_TRY(taken.remember(contents.writes, write.write.resend_us, place));
    if constexpr (std::is_same_v<Write, WriteRows>) return finish_piece(contents, user, write, *outcome, place);
    return outcome;
  } else {
    return change(contents, user, write);
  }
}

// Also for a repeat, whose first try may have come before the stage. An abandoned one is gone.
Result<> erase_from_stage(Contents& contents, DeleteRows erase) {
  // The versions of its rows must not hold for the table, which may never get them.
  erase.first_generation.set(3, *erase.stage);
  auto* const stage = contents.tables.find(*erase.stage);
  if (stage == nullptr || !TH_TRY(change(contents, *stage, erase))) return {};
  return contents.deleted.bar(stage->rows.shape(), erase.partition_keys,
                              TH_TRY(stage->rows.open_rows(erase.primary_keys)));
}

// A refused write changed nothing and is not remembered, so that it can be tried again. But whether an update is too
// large depends on the stored rows, and a late copy of it must not apply after its client was refused.
template <class Write>
Result<Bytes> apply_once(Contents& contents, const Write& write, LogIndex index) {
  // A dropped table's counts are not repeated: the client may mean the table that has its name now.
  auto* const table = contents.tables.find(write.table);
  if (table == nullptr) return no_table_for_rows(contents, write.table);
  std::optional<Bytes> earlier = TH_TRY(contents.writes.recall(write.write));
  const bool is_reserved = earlier && earlier->empty();
  if (earlier && !is_reserved) return *std::move(earlier);
  if (TH_TRY(is_below_floor(contents, write))) return below_floor();
  if (const Result<> named = check_names(table->rows, write.known_columns, *write.names_version); !named)
    return encode(Outcome(std::unexpected(named.error())));
  if (const Result<> read = check_reading(table->rows, *write.unconfirmed_version); !read)
    return encode(Outcome(std::unexpected(read.error())));
  const std::int64_t place = contents.restored.place_of(index);
  const Outcome outcome = TH_TRY(change_once(contents, *table, write, place));
  Bytes encoded = encode(outcome);
  if (!outcome && outcome.error().code != Code::too_large) return encoded;
  if (is_reserved) {
    TH_TRY(contents.writes.put(write.write, encoded, contents.writes.end_of_resends(write.write), place));
  } else {
    contents.writes.remember(write.write, encoded, place);
  }
  return encoded;
}

Result<Bytes> delete_once(Contents& contents, const DeleteRows& erase, LogIndex index) {
  if (*erase.stage && !contents.tables.contains(*erase.stage) && !contents.dropped.contains(*erase.stage))
    return no_table_for_rows(contents, *erase.stage);
  Bytes outcome = TH_TRY(apply_once(contents, erase, index));
  if (!*erase.stage) return outcome;
  if (const auto told = decode<Outcome>(outcome); told && *told) TH_TRY(erase_from_stage(contents, erase));
  return outcome;
}

Result<Bytes> claim_key(Contents& contents, const ClaimKey& claim, LogIndex index) {
  if (!contents.tables.contains(claim.table)) return no_table_for_rows(contents, claim.table);
  if (auto earlier = TH_TRY(contents.writes.recall(claim.write)))
    return earlier->empty() ? encode(Result<Bytes>()) : *std::move(earlier);  // A reserved id has no note.
  if (const Result<> read = check_reading(contents.tables.all().at(claim.table).rows, *claim.unconfirmed_version);
      !read)
    return encode(Outcome(std::unexpected(read.error())));
  Bytes encoded = encode(Result<Bytes>(claim.note));
  if (encoded.size() > kMaxCellBytes)
    return encode(Outcome(fail(Code::too_large, "wide_key", "a key's note is too long")));
  if (!claim.note.empty()) contents.writes.remember(claim.write, encoded, contents.restored.place_of(index));
  return encoded;
}

Result<Bytes> ask_source(Contents& contents, const AskSource& ask, LogIndex index) {
  using Claim = std::optional<SourceClaim>;
  auto* const table = contents.tables.find(ask.table);
  if (table == nullptr) return no_table_for_rows(contents, ask.table);
  if (ask.hold)
    TH_TRY(change_source_hold(contents.writes, ask.table, ask.key, *ask.hold, contents.restored.place_of(index)));
  OldClaims* const claims = table->old_claims.get();
  const Claim claim = claims != nullptr ? TH_TRY(claims->find(ask.key)) : Claim();
  if (claim && claim == ask.release) TH_TRY(claims->erase(ask.key));
  return encode(Result<Claim>(claim));
}

Result<Bytes> use_sources(Contents& contents, const UseSources& use, LogIndex index) {
  auto* const table = contents.tables.find(use.table);
  if (table == nullptr) return no_table_for_rows(contents, use.table);
  SourceTable& sources = contents.sources_of(*table);
  const auto* const take = std::get_if<TakeFeed>(&use.request);
  const WriteId write = take != nullptr || std::holds_alternative<ChangeSources>(use.request) ? use.write : WriteId();
  // Release 0.7.0 reads no block with a cell above a user's string. So a longer answer, which only a taken feed has,
  // is remembered as a success without its record.
  const Bytes no_records = encode(SourceTable::Answer());
  if (auto earlier = TH_TRY(contents.writes.recall(write)))
    return take != nullptr && *earlier == no_records ? encode(TH_TRY(sources.taken(*take))) : *std::move(earlier);
  Bytes encoded = encode(
      TH_TRY(sources.apply(use.request, *use.long_records ? kLongRecordBytes : abi::kMaxStringBytes, *use.losses)));
  contents.writes.remember(write, encoded.size() <= abi::kMaxStringBytes ? encoded : no_records,
                           contents.restored.place_of(index));
  return encoded;
}

Result<Bytes> settle_sources(Contents& contents, const SettleSources& settled, LogIndex index) {
  TH_TRY(TakenRows::settle(contents.writes, settled, contents.restored.place_of(index)));
  return encode(Outcome());
}

Result<Bytes> ask_traces(Contents& contents, const AskTraces& ask) {
  return encode(Result<SourceTraces>(TH_TRY(find_traces(contents.writes, ask))));
}

Result<Bytes> ask_erased(Contents& contents, const AskErased& ask) {
  if (!contents.tables.contains(ask.table)) return no_table_for_rows(contents, ask.table);
  return encode(
      Result<bool>(TH_TRY(contents.deleted.is_marked(*ask.first_generation ? *ask.first_generation : ask.table))));
}

Result<Bytes> give_turn(Contents& contents, const DrawTurn& draw, LogIndex index) {
  if (!contents.tables.contains(draw.table)) return no_table_for_rows(contents, draw.table);
  return encode(Result<std::uint64_t>(TH_TRY(draw_turn(contents.writes, draw, contents.restored.place_of(index)))));
}

Result<Bytes> take_changes(Contents& contents, const ApplyChanges& changes, LogIndex index) {
  auto* const table = contents.tables.find(changes.table);
  if (table == nullptr) return no_table_for_rows(contents, changes.table);
  if (TH_TRY(is_below_floor(contents, changes))) return below_floor();
  if (const Result<> current = check_version_by(table->rows, *changes.version_by); !current)
    return encode(Outcome(std::unexpected(current.error())));
  if (const Result<> read = check_reading(table->rows, *changes.unconfirmed_version); !read)
    return encode(Outcome(std::unexpected(read.error())));
  if (*changes.asks_for_writers) {
    Result<> sole = check_no_other_writers(*table);
    if (sole && has_lost_watch(*table, changes))
      sole = fail(Code::bad_request, kOtherWriters,
                  "to empty the table would also erase rows that another source has just written");
    return encode(sole ? Result<ChangesOutcome>() : std::unexpected(sole.error()));
  }
  return encode(TH_TRY(apply_changes(contents, table->rows, changes, contents.restored.place_of(index))));
}

void drop_table(Contents& contents, const DropTable& drop) {
  if (auto* const successor = contents.tables.find(*drop.successor))
    successor->first_generation = drop.first_generation;
  contents.dropped.insert(drop.table);
  const auto entry = contents.tables.extract(drop.table);
  if (!entry) return;
  entry.mapped().rows.retire();
  if (entry.mapped().old_claims) entry.mapped().old_claims->table().retire();
  if (entry.mapped().sources) entry.mapped().sources->table().retire();
}

Outcome salvage(Contents& contents, const PutTable& put) {
  auto* const old = contents.tables.find(*put.salvages);
  if (old != nullptr && !contents.tables.contains(put.table) && !contents.dropped.contains(put.table)) {
    const auto shape = contents.shapes->get(put.table, old->rows.shape().schema);
    contents.tables.add(put.table, {old->version, old->rows.bequeath(shape)});
  }
  drop_table(contents, {*put.salvages});
  const Outcome made = contents.put_table(put);
  const auto* const heir = contents.tables.find(put.table);
  if (heir == nullptr) return made;
  return WriteOutcome{.inserted = heir->rows.version().live_rows() > 0 ? 1U : 0U};
}

std::optional<PutTable> later_definition(Contents& contents, const AskDefinition& ask) {
  auto* const table = contents.tables.find(ask.table);
  if (table == nullptr || table->version <= ask.known_version) return std::nullopt;
  return PutTable{ask.table, table->version, table->rows.shape().schema};
}

Result<Outcome> raise_floor(Contents& contents, const RaiseTableFloor& raise, LogIndex index) {
  auto* const table = contents.tables.find(raise.table);
  if (table == nullptr) return unknown_table(raise.table);
  table->floor = std::max(table->floor, raise.catalog_version);
  if (raise.stage.is_left_out()) return Outcome();
  if (auto* const stage = contents.tables.find(*raise.stage))
    stage->emptied.set(2, &Emptied::truncation, table->emptied->truncation);
  TH_TRY(contents.writes.put(id_of_staging(raise.table), encode(*raise.stage),
                             contents.writes.surely_after(kStagingRetention.count()),
                             contents.restored.place_of(index)));
  return Outcome();
}

Result<Outcome> expire_rows(Contents& contents, const ExpireRows& expire) {
  auto* const table = contents.tables.find(expire.table);
  if (table == nullptr) return unknown_table(expire.table);
  if (expire.version != 0 && expire.version != table->version) return Outcome(WriteOutcome{});
  if (const auto& claims = table->old_claims) std::ignore = TH_TRY(claims->table().expire(expire.before));
  return Outcome(WriteOutcome{.deleted = TH_TRY(table->rows.expire(expire.before))});
}

}  // namespace

std::unexpected<Error> missing_table(const std::set<TableId>& dropped, TableId table) {
  if (dropped.contains(table)) return std::unexpected(unknown_table(table).error());
  return fail(Code::unavailable, "table_pending", "the partition has yet to hear of table {}", table);
}

OldClaims& Contents::old_claims_of(UserTable& table) const {
  if (!table.old_claims) table.old_claims = std::make_unique<OldClaims>(rows::Table(home, OldClaims::shape(*shapes)));
  return *table.old_claims;
}

SourceTable& Contents::sources_of(UserTable& table) const {
  if (!table.sources) table.sources = std::make_unique<SourceTable>(rows::Table(home, SourceTable::shape(*shapes)));
  return *table.sources;
}

Outcome Contents::put_table(const PutTable& put) {
  if (!put.table || dropped.contains(put.table)) return unknown_table(put.table);
  auto* const known = tables.find(put.table);
  if (known != nullptr && *put.first_generation) known->first_generation.set(3, *put.first_generation);
  if (known != nullptr && put.version <= known->version) return {};
  TH_TRY(validate(put.schema));
  if (known == nullptr) {
    tables.add(put.table, UserTable{put.version, {home, shapes->get(put.table, put.schema)}});
    tables.at(put.table).first_generation.set(3, *put.first_generation);
  } else if (extends(put.schema, known->rows.shape().schema)) {
    known->version = put.version;
    known->rows.reshape(shapes->get(put.table, put.schema));
  } else {
    return fail(Code::conflict, "schema_conflict", "the stored rows cannot be read under that schema");
  }
  return {};
}

Result<> Contents::age(const AgeWrites& step) {
  TH_TRY(writes.age(step));
  TH_TRY(deleted.expire(writes.clock_us()));
  holds.expire(writes.clock_us());
  return {};
}

Result<Bytes> Contents::apply(const PartitionCommand& command, LogIndex index) {
  const auto* const use = std::get_if<UseSources>(&command);
  const bool keeps_rows = (use != nullptr && std::holds_alternative<ListSources>(use->request)) ||
                          std::holds_alternative<AskDefinition>(command) ||
                          std::holds_alternative<HoldState>(command) || std::holds_alternative<AgeWrites>(command);
  if (step_count::is_closed(restored.steps) && !keeps_rows && !std::holds_alternative<RestoreStep>(command))
    return encode(Outcome(group_closed()));
  return replay(command, index);
}

Result<Bytes> Contents::replay(const PartitionCommand& command, LogIndex index) {
  using Applied = Result<Bytes>;
  return std::visit(
      Overloaded{
          [&](const WriteRows& write) -> Applied { return apply_once(*this, write, index); },
          [&](const UpdateRows& update) -> Applied { return apply_once(*this, update, index); },
          [&](const DeleteRows& erase) -> Applied { return delete_once(*this, erase, index); },
          [&](const ClaimKey& claim) -> Applied { return claim_key(*this, claim, index); },
          [&](const AskSource& ask) -> Applied { return ask_source(*this, ask, index); },
          [&](const UseSources& use) -> Applied { return use_sources(*this, use, index); },
          [&](const ApplyChanges& changes) -> Applied { return take_changes(*this, changes, index); },
          [&](const SettleSources& settled) -> Applied { return settle_sources(*this, settled, index); },
          [&](const AskTraces& ask) -> Applied { return ask_traces(*this, ask); },
          [&](const AskErased& ask) -> Applied { return ask_erased(*this, ask); },
          [&](const DrawTurn& draw) -> Applied { return give_turn(*this, draw, index); },
          [&](const PutTable& put) -> Applied { return encode(*put.salvages ? salvage(*this, put) : put_table(put)); },
          [&](const AskDefinition& ask) -> Applied { return encode(later_definition(*this, ask)); },
          [&](const RaiseTableFloor& raise) -> Applied { return encode(TH_TRY(raise_floor(*this, raise, index))); },
          [&](const ExpireRows& expire) -> Applied { return encode(TH_TRY(expire_rows(*this, expire))); },
          [&](const RestoreStep& step) -> Applied { return apply_restore_step(*this, step, index); },
          [&](const DropTable& drop) -> Applied {
            drop_table(*this, drop);
            return encode(Outcome());
          },
          [&](const AgeWrites& step) -> Applied {
            if (!restored.replaying) TH_TRY(age(step));
            return encode(Outcome());
          },
          [&](const HoldState& hold) -> Applied {
            const auto freeze = [&] { return FrozenContents(*this, index); };
            return encode(holds.apply(hold, writes.clock_us(), freeze));
          },
      },
      command);
}

}  // namespace th
