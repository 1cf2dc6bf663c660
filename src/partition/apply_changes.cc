#include "partition/apply_changes.h"

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/codec.h"
#include "base/hash.h"

namespace th {
namespace {

using enum RowChange::Kind;

using ChangePlace = std::pair<std::uint32_t, FeedPosition>;  // With its lane.
// More patches than that fill a follower's batch.
constexpr std::size_t kMostUnmatched = 2100;

struct Note {
  std::uint64_t generation = 0;
  std::uint64_t era = 0;
  std::vector<FeedPosition> applied;  // By lane.
  // The latest patches that found no row. A follower may die before it has saved that, so a repeat reports them again.
  Since<2, std::vector<ChangePlace>> unmatched;
  Since<4, BatchMark> last_batch;
};

WriteId id_of(TableId table, std::uint64_t feed) { return id_of_note("feed", table, feed); }

Note note_in(const std::optional<Bytes>& stored) { return decode<Note>(stored.value_or(Bytes())).value_or(Note()); }

// Adds the batch's patches that found no row when they first came, and gives what the note is to keep. A batch begins
// at the positions of its record, so the changes before it do not come again.
std::vector<ChangePlace> recall_unmatched(const Note& note, const ApplyChanges& command,
                                          std::vector<RowChange>& unmatched) {
  std::vector<ChangePlace> kept;
  for (const RowChange& change : unmatched) kept.emplace_back(change.lane, change.position);
  std::set<ChangePlace> earlier(note.unmatched->begin(), note.unmatched->end());
  std::set<std::uint32_t> lanes;
  for (const RowChange& change : command.batch.changes) {
    if (earlier.empty()) break;
    const ChangePlace place{change.lane, change.position};
    if (!*command.continues_share && lanes.insert(change.lane).second)
      earlier.erase(earlier.lower_bound({change.lane, {}}), earlier.lower_bound(place));
    if (change.kind == patch && earlier.contains(place)) unmatched.push_back(change);
  }
  kept.insert(kept.end(), earlier.begin(), earlier.end());
  kept.resize(std::min(kept.size(), kMostUnmatched));
  return kept;
}

// One block at a time, which bounds the list of places.
std::uint64_t erase_all(rows::Table& table) {
  std::uint64_t erased = 0;
  while (table.version().live_rows() > 0) {
    const rows::TableVersion& version = table.version();
    const auto& segments = version.layout->segments;
    const auto live = std::ranges::find_if(segments, &rows::Segment::live_rows);
    const bool in_memory = live == segments.end();
    const auto segment = in_memory ? rows::Place::kMemory : static_cast<std::uint32_t>(live - segments.begin());
    std::vector<rows::Place> places;
    for (std::uint32_t row = 0; row < (in_memory ? version.memory_rows : live->rows); ++row) {
      if (!rows::is_dead(in_memory ? version.memory_dead : live->dead, row)) places.push_back({segment, row});
    }
    erased += table.kill(std::move(places));
  }
  return erased;
}

// Applies changes in their order, yet with one deletion and one write for many. It keeps the last change of each key.
// Where versions decide, an earlier change may win, so there a key's second change first settles all before it.
class Applier {
 public:
  Applier(Contents& contents, rows::Table& table, const ApplyChanges& command)
      : contents_(contents),
        command_(command),
        user_(contents.tables.at(command.table)),
        table_(table),
        schema_(table.shape().schema),
        by_version_(command.batch.by_version && schema_.version_by) {}

  // The row's strings outlive it.
  Result<> add(const RowChange& change, std::span<const Value> row) {
    if (change.kind == clear) return empty_table(change.position);
    Key key;
    for (const std::uint32_t at : table_.shape().primary_key) key.push_back(row[at]);
    if (pending_.size() * row.size() >= kMostPendingCells || (by_version_ && places_.contains(key))) TH_TRY(settle());
    const auto [place, is_new] = places_.try_emplace(std::move(key), pending_.size());
    Pending next{&change, {row.begin(), row.end()}, change.kept, change.kind == patch};
    if (is_new) {
      pending_.push_back(std::move(next));
      return {};
    }
    Pending& last = pending_[place->second];
    if (change.kind == patch && last.erases()) {
      outcome_.unmatched.push_back(change);
      return {};
    }
    for (const std::uint32_t at : next.kept) next.row[at] = last.row[at];
    std::erase_if(next.kept, [&last](std::uint32_t at) { return std::ranges::count(last.kept, at) == 0; });
    next.needs_row = next.needs_row && last.needs_row;
    last = std::move(next);
    return {};
  }

  Result<ChangesOutcome> finish() && {
    TH_TRY(settle());
    if (*command_.copy_step == CopyStep::end && user_.emptied->copying_feed == command_.ticket.id)
      user_.emptied.set(2, &Emptied::copying_feed, 0);
    if (*command_.watch_step == WatchStep::begin) user_.emptied.set(2, &Emptied::watching_feed, command_.ticket.id);
    if (!command_.batch.changes.empty() && user_.emptied->watching_feed != command_.ticket.id) user_.end_watch();
    return std::move(outcome_);
  }

 private:
  static constexpr std::size_t kMostPendingCells = 256'000;  // 6 MiB.

  using Key = absl::InlinedVector<Value, 2>;
  struct Pending {
    const RowChange* change = nullptr;
    std::vector<Value> row;
    std::vector<std::uint32_t> kept;  // The columns whose values are the stored row's.
    bool needs_row = false;

    bool erases() const { return change->kind > patch; }
  };

  Result<> empty_table(FeedPosition position) {
    TH_TRY(settle());
    outcome_.counts.deleted += erase_all(table_);
    user_.has_plain_rows = {};
    user_.end_watch();
    Emptied emptied = *user_.emptied;
    if (*command_.copy_step == CopyStep::begin) emptied.copying_feed = command_.ticket.id;
    if (by_version_ && command_.is_past_first_level())
      emptied.truncation = checksum(encode(std::array{command_.ticket.id, command_.era, position.major})) | 1U;
    user_.emptied.set(2, emptied);
    return {};
  }

  // Fills in the stored values, which lie in `texts`. A patch without a stored row stays as it is.
  Result<> complete_patches(std::deque<std::string>& texts) {
    std::vector<Pending*> patches;
    RowBatch sought{schema_.columns.size()};
    for (Pending& one : pending_) {
      if (!one.needs_row) continue;
      patches.push_back(&one);
      sought.cells.insert(sought.cells.end(), one.row.begin(), one.row.end());
    }
    if (patches.empty() || table_.unused()) return {};
    const auto matches = TH_TRY(rows::find_rows(table_.version(), *table_.locators(), sought));
    rows::RowReader reader(table_.version());
    for (std::size_t number = 0; Pending* const one : patches) {
      const std::optional<rows::Place> stored = matches[number++].stored;
      if (!stored) continue;
      one->needs_row = false;
      for (const std::uint32_t at : one->kept) {
        Value& value = one->row[at] = TH_TRY(reader.cell(*stored, at));
        if (const auto* text = std::get_if<std::string_view>(&value)) value = texts.emplace_back(*text);
      }
    }
    return {};
  }

  // An erasure has a version of its own, or the stored row's if `kept` names that column. Otherwise it leaves none.
  bool has_version(const Pending& erasure) const {
    const std::optional<std::uint32_t> at = table_.shape().version;
    return by_version_ && at && (!erasure.kept.empty() || erasure.row[*at] != Value());
  }

  Result<> settle() {
    std::deque<std::string> texts;
    TH_TRY(complete_patches(texts));
    RowBatchBuilder erased(schema_);
    RowBatchBuilder erased_by_version(schema_);
    RowBatchBuilder written(schema_);
    std::vector<const RowChange*> writers;
    for (const Pending& one : pending_) {
      if (one.needs_row) {
        outcome_.unmatched.push_back(*one.change);
        continue;
      }
      // A replace would go by the stored row's version.
      if (one.erases() || (schema_.version_by && !by_version_))
        (has_version(one) ? erased_by_version : erased).append(one.row);
      if (one.erases()) continue;
      written.append(one.row);
      writers.push_back(one.change);
    }
    pending_.clear();
    places_.clear();
    if (erased.rows() > 0) TH_TRY(erase_rows(std::move(erased).finish(), /*by_version=*/false));
    if (erased_by_version.rows() > 0) TH_TRY(erase_rows(std::move(erased_by_version).finish(), /*by_version=*/true));
    return written.rows() > 0 ? write_rows(std::move(written).finish(), writers) : Result<>();
  }

  Result<rows::RowSet> screen(const EncodedRows& rows) {
    return contents_.deleted.outdated(table_.shape(), user_.scope_of(command_), rows, *command_.erased, by_version_);
  }

  Result<> erase_rows(const Bytes& encoded, bool by_version) {
    const EncodedRows keys = TH_TRY(table_.open_rows(encoded));
    // A later row with such a key is a new one.
    if (*command_.erased == ErasedRows::come_back) std::ignore = TH_TRY(screen(keys));
    const abi::Values none = no_keys(schema_);
    const WriteOutcome counts = by_version
                                    ? TH_TRY(contents_.deleted.erase(table_, user_.scope_of(command_), none, keys,
                                                                     contents_.writes.surely_after(command_.keep_us)))
                                    : WriteOutcome{.deleted = TH_TRY(table_.erase(none, keys))};
    outcome_.counts.deleted += counts.deleted;
    outcome_.counts.stale += counts.stale;
    return {};
  }

  Result<> write_rows(const Bytes& encoded, std::span<const RowChange* const> changes) {
    const EncodedRows batch = TH_TRY(table_.open_rows(encoded));
    const rows::RowSet outdated = TH_TRY(screen(batch));
    const WriteOutcome counts = TH_TRY(table_.write(batch, OnConflict::replace, /*today_us=*/0, outdated));
    outcome_.counts.inserted += counts.inserted;
    outcome_.counts.replaced += counts.replaced;
    outcome_.counts.stale += counts.stale;
    if (command_.first_generation.is_left_out()) return {};  // The entry is of an earlier release.
    outcome_.counts.ties.set(3, *outcome_.counts.ties + *counts.ties);
    for (const std::uint32_t row : *counts.tied_rows) outcome_.name_tie(*changes[row]);
    return {};
  }

  Contents& contents_;
  const ApplyChanges& command_;
  Contents::UserTable& user_;
  rows::Table& table_;
  const Schema& schema_;
  const bool by_version_;
  std::vector<Pending> pending_;
  absl::flat_hash_map<Key, std::size_t> places_;  // In `pending_`.
  ChangesOutcome outcome_;
};

// The batches of a follower may come late or twice, and its successor may cut them elsewhere. So only a new change
// begins the refusal of reads, and only a batch that reaches as far as all applied changes ends it.
void mark_transaction(Contents::UserTable& table, const ApplyChanges& command, const Note& note, bool has_applied) {
  if ((*command.ends_in_transaction && has_applied) || *command.cut_step == CutStep::hide)
    table.emptied.set(2, &Emptied::copying_feed, command.ticket.id);
  const std::optional<FeedPosition>& whole = *command.whole_through;
  if (whole && table.emptied->copying_feed == command.ticket.id && (note.applied.empty() || note.applied[0] <= *whole))
    table.emptied.set(2, &Emptied::copying_feed, 0);
}

}  // namespace

Result<> check_no_other_writers(const Contents::UserTable& table) {
  if (!*table.has_plain_rows || table.rows.version().live_rows() == 0) return {};
  return fail(Code::bad_request, kOtherWriters,
              "to empty the table would also erase rows that other clients wrote. If it may, give --erase-other-rows");
}

bool has_lost_watch(const Contents::UserTable& table, const ApplyChanges& command) {
  return *command.watch_step == WatchStep::check && table.emptied->watching_feed != command.ticket.id &&
         table.rows.version().live_rows() > 0;
}

Result<bool> is_ahead_of_feed(WriteMemory& writes, TableId table, std::uint64_t feed, const FeedState& state) {
  const Note note = note_in(TH_TRY(writes.recall(id_of(table, feed))));
  if (note.era != state.era) return note.era > state.era;
  for (std::size_t lane = 0; lane < note.applied.size(); ++lane) {
    if (note.applied[lane] > (lane < state.positions.size() ? state.positions[lane] : FeedPosition())) return true;
  }
  return false;
}

Result<Result<ChangesOutcome>> apply_changes(Contents& contents, rows::Table& table, const ApplyChanges& command,
                                             std::int64_t place) {
  using Outcome = Result<ChangesOutcome>;
  const Result<EncodedRows> rows = open_changes(table.shape().schema, command.batch);
  if (!rows) return Outcome(std::unexpected(rows.error()));
  const WriteId id = id_of(command.table, command.ticket.id);
  Note note = note_in(TH_TRY(contents.writes.recall(id)));
  if (note.generation > command.ticket.generation || note.era > command.era) return Outcome(feed_fenced());
  if (note.era < command.era) note = {.era = command.era};
  note.generation = command.ticket.generation;
  const auto empties = [&](const RowChange& change) {
    return change.kind == clear && (change.lane >= note.applied.size() || change.position > note.applied[change.lane]);
  };
  if (std::ranges::any_of(command.batch.changes, empties)) {
    const Contents::UserTable& user = contents.tables.at(command.table);
    if (has_lost_watch(user, command))
      return Outcome(fail(Code::bad_request, kOtherWriters,
                          "another source wrote a row while the table was being emptied. Its partition keeps all its "
                          "rows, and the others may be empty already. To finish, run `tallyhost source forget` for "
                          "that source"));
    if (*command.spares_other_rows && !check_no_other_writers(user))
      return Outcome(fail(Code::bad_request, kOtherWriters,
                          "another client wrote a row while the table was being emptied. Its partition keeps all its "
                          "rows, and the others may be empty already. To finish, give --erase-other-rows"));
  }

  Applier applier(contents, table, command);
  std::vector<Value> scratch;
  bool has_applied = false;
  for (std::uint32_t at = 0; at < rows->rows(); ++at) {
    const RowChange& change = command.batch.changes[at];
    if (change.lane >= note.applied.size()) note.applied.resize(change.lane + 1);
    if (change.position <= note.applied[change.lane]) continue;
    if (!command.leaves_only) note.applied[change.lane] = change.position;
    has_applied = true;
    TH_TRY(applier.add(change, rows->row(at, scratch)));
  }
  Outcome outcome = TH_TRY(std::move(applier).finish());
  mark_transaction(contents.tables.at(command.table), command, note, has_applied);
  note.last_batch.set(4, std::max(*note.last_batch, *command.share_of));
  if (*command.cut_step == CutStep::ask) {
    outcome->last_batch.set(4, {*note.last_batch, 1});
    outcome->applied.set(4, note.applied);
  }
  if (command.is_past_first_level() && !command.leaves_only)
    note.unmatched.set(2, recall_unmatched(note, command, outcome->unmatched));
  TH_TRY(
      contents.writes.put(id, encode(note), contents.writes.end_of_resends({.resend_us = command.resend_us}), place));
  return outcome;
}

}  // namespace th
