#include "ingest/sources/feeds.h"

#include <deque>

#include "base/codec.h"
#include "ingest/formats/cells.h"
#include "ingest/sources/moves.h"
#include "ingest/sources/sources.h"
#include "ingest/write/write.h"

namespace th {
namespace {

// As for other writes: a larger body would hold up the calls that share Pool::request.
constexpr std::size_t kSmallBodyBytes = 64_KiB;
constexpr std::size_t kOverheadBytes = 16_KiB;

Result<ChangesOutcome> decode_changes(const Result<Bytes>& outcome) {
  if (!outcome) return std::unexpected(outcome.error());
  return TH_TRY(decode<Result<ChangesOutcome>>(*outcome));
}

std::vector<Proposal> ask_for_writers(Level level, std::uint32_t partitions, ApplyChanges command) {
  command.asks_for_writers.set(level, true);
  std::vector<Proposal> questions;
  for (PartitionId each(0); each.value < partitions; ++each.value)
    questions.push_back({group_of(each), encode(PartitionCommand(command))});
  return questions;
}

// The commands of a batch.
class Shares {
 public:
  struct Place {
    std::uint32_t round = 0;
    PartitionId partition;
    bool leaves_only = false;

    auto operator<=>(const Place&) const = default;
  };

  Shares(const Schema& schema, ApplyChanges empty) : schema_(schema), empty_(std::move(empty)) {}

  // It gets a command even if it has no change.
  void include(Place place) { shares_.try_emplace(place, schema_); }

  void add(Place place, const RowChange& change, std::span<const Value> row) {
    Share& share = shares_.try_emplace(place, schema_).first->second;
    share.changes.push_back(change);
    share.rows.append(row);
  }

  // By round.
  std::map<std::uint32_t, std::vector<Proposal>> finish(Level level) && {
    std::map<std::uint32_t, std::vector<Proposal>> proposals;
    std::set<PartitionId> begun;
    for (auto& [place, share] : shares_) {
      ApplyChanges command = empty_;
      command.leaves_only = place.leaves_only;
      command.continues_share.set(level, !place.leaves_only && !begun.insert(place.partition).second);
      command.batch.changes = std::move(share.changes);
      command.batch.rows = std::move(share.rows).finish();
      proposals[place.round].push_back({group_of(place.partition), encode(PartitionCommand(std::move(command)))});
    }
    return proposals;
  }

 private:
  struct Share {
    explicit Share(const Schema& schema) : rows(schema) {}

    RowBatchBuilder rows;
    std::vector<RowChange> changes;
  };

  const Schema& schema_;
  ApplyChanges empty_;
  std::map<Place, Share> shares_;
};

}  // namespace

Result<> add_outcomes(ChangesOutcome& total, std::span<const Result<Bytes>> outcomes) {
  Result<> fenced;
  for (const Result<Bytes>& bytes : outcomes) {
    const Result<ChangesOutcome> outcome = decode_changes(bytes);
    if (outcome) {
      add(total.counts, outcome->counts);
      std::ranges::copy(outcome->unmatched, std::back_inserter(total.unmatched));
    } else if (outcome.error().reason == kSourceFenced) {
      fenced = std::unexpected(outcome.error());
    } else {
      return std::unexpected(outcome.error());
    }
  }
  return fenced;
}

struct Feeds::Rounds {
  static Result<Rounds> plan(Level level, const TableInfo& table, std::uint32_t partitions, ApplyChanges command,
                             std::string_view body);

  Proposal advance;
  std::deque<std::vector<Proposal>> changes;
  ChangesOutcome total;
};

Result<Feeds::Rounds> Feeds::Rounds::plan(Level level, const TableInfo& table, std::uint32_t partitions,
                                          ApplyChanges command, std::string_view body) {
  const Result<FeedRequest> request = decode<FeedRequest>(body);
  if (!request || request->batch.clears() > 1)
    return fail(Code::bad_request, "bad_batch", "this body is not one that `tallyhost follow` sends");
  const Schema& schema = table.schema;
  if (request->columns > schema.columns.size())
    return fail(Code::unavailable, "newer_schema", "this node has yet to hear of a change of the table");
  if (request->columns < schema.columns.size())
    return fail(Code::conflict, kTableAltered, "the table has gained a column");
  if (level == kFirstLevel && (*request->asks_for_writers || *request->spares_other_rows ||
                               *request->copy_step != CopyStep::none || *request->watch_step != WatchStep::none))
    return fail(Code::unavailable, "newer_schema", "this node has yet to hear of the upgrade");
  command.ticket = request->advance.ticket;
  command.watch_step = request->watch_step;
  Rounds rounds{use_sources(level, table.id, partitions, request->advance)};
  const bool clears_unasked =
      level > kFirstLevel && *request->watch_step == WatchStep::none && request->batch.clears() > 0;
  if (*request->asks_for_writers || clears_unasked)
    rounds.changes.push_back(ask_for_writers(level, partitions, command));
  if (*request->asks_for_writers) return rounds;
  const EncodedRows rows = TH_TRY(open_changes(schema, request->batch));
  command.era = request->advance.state.era;
  command.batch.by_version = request->batch.by_version;
  command.copy_step = request->copy_step;
  command.spares_other_rows.set(level, *request->spares_other_rows || clears_unasked);
  const std::span<const RowChange> changes = request->batch.changes;
  const bool has_transactions = level > kFirstLevel && !request->batch.by_version && request->batch.clears() == 0;
  const std::vector<ChangeRounds> planned = plan_rounds(schema, partitions, changes, rows, has_transactions);
  Shares shares(schema, command);
  if (request->only_fences() || *request->copy_step == CopyStep::end) {
    for (PartitionId each(0); each.value < partitions; ++each.value) shares.include({0, each});
  }
  const std::size_t key = position_of(schema, schema.partition_by);
  std::vector<Value> scratch;
  for (std::uint32_t at = 0; const RowChange& change : changes) {
    const ChangeRounds& when = planned[at];
    const std::span<const Value> row = rows.row(at++, scratch);
    if (!std::ranges::equal(schema.columns, row, can_hold))
      return fail(Code::bad_request, "bad_batch", "a change has a value that its column cannot hold");
    if (change.kind == RowChange::Kind::clear) {
      for (PartitionId each(0); each.value < partitions; ++each.value) shares.add({when.round, each}, change, row);
      continue;
    }
    const PartitionId partition = partition_of_key(row[key], partitions);
    shares.add({when.round, partition}, change, row);
    if (when.early) shares.add({*when.early, partition, /*leaves_only=*/true}, change, row);
  }
  for (auto& [round, proposals] : std::move(shares).finish(level)) rounds.changes.push_back(std::move(proposals));
  return rounds;
}

void Feeds::apply(TableId table, std::optional<std::uint64_t> version, Bytes body, Instant deadline,
                  Done<ChangesOutcome> done) {
  const std::shared_ptr<const Catalog> catalog = cluster_.catalog();
  const auto named = std::ranges::find(catalog->tables, table, [](const auto& entry) { return entry.second.id; });
  if (named == catalog->tables.end()) return done(fail(Code::not_found, "unknown_table", "the table has been dropped"));
  if (catalog->is_closing(named->first)) return done(table_closing(named->first));
  if (version && *version < named->second.version)
    return done(fail(Code::conflict, kTableAltered, "the table has been altered"));
  if (body.size() > kMostChangeBytes)
    return done(fail(Code::too_large, "body_bytes", "a batch of changes may have {} bytes", kMostChangeBytes));
  const std::size_t size_bytes = body.size() + kOverheadBytes;
  if (held_bytes_ > 0 && held_bytes_ + size_bytes > env_.limits.write_bodies_bytes / 4)
    return done(fail(Code::unavailable, "overloaded", "this node is still storing {} bytes of changes", held_bytes_));
  held_bytes_ += size_bytes;
  Done<ChangesOutcome> finish = [this, size_bytes, done = std::move(done)](Result<ChangesOutcome> outcome) mutable {
    held_bytes_ -= size_bytes;
    if (outcome) written_rows_.Increment(outcome->counts.inserted + outcome->counts.replaced);
    done(std::move(outcome));
  };

  ApplyChanges command{
      .table = table, .catalog_version = catalog->version, .keep_us = env_.limits.deleted_version_retention.count()};
  command.version_by.set(env_.level, named->second.schema.version_by);
  const Pool pool = body.size() > kSmallBodyBytes ? Pool::storage : Pool::request;
  offload(
      env_, pool,
      [level = Level{env_.level}, catalog, &info = named->second, command, body = std::move(body)] {
        return Rounds::plan(level, info, catalog->partitions, command, body);
      },
      [this, deadline, finish = std::move(finish)](Result<Rounds> planned) mutable {
        if (!planned) return finish(std::unexpected(planned.error()));
        const auto rounds = std::make_shared<Rounds>(*std::move(planned));
        cluster_.proposer().submit({rounds->advance}, deadline,
                                   [this, rounds, deadline, finish = std::move(finish)](const auto& outcomes) mutable {
                                     const Result<SourceRecords> checked = decode_sources(outcomes.front());
                                     if (!checked) return finish(std::unexpected(checked.error()));
                                     commit(rounds, deadline, std::move(finish));
                                   });
      });
}

void Feeds::commit(std::shared_ptr<Rounds> rounds, Instant deadline, Done<ChangesOutcome> done) {
  while (!rounds->changes.empty() && rounds->changes.front().empty()) rounds->changes.pop_front();
  if (rounds->changes.empty()) return done(std::move(rounds->total));
  std::vector<Proposal> round = std::exchange(rounds->changes.front(), {});
  auto go_on = [this, rounds = std::move(rounds), deadline, done = std::move(done)](const auto& outcomes) mutable {
    if (const Result<> added = add_outcomes(rounds->total, outcomes); !added)
      return done(std::unexpected(added.error()));
    commit(rounds, deadline, std::move(done));
  };
  cluster_.proposer().submit(std::move(round), deadline, std::move(go_on));
}

std::vector<FeedReport> report_feeds(const Env& env, Replicas& replicas, const Catalog& catalog) {
  std::vector<FeedReport> reports;
  for (const auto& [name, table] : catalog.tables) {
    const GroupId group = group_of(keeper_of_sources(table.id, catalog.partitions));
    const auto partition =
        std::static_pointer_cast<Partition>(replicas.leads(group) ? replicas.machine(group) : nullptr);
    const auto feeds = partition ? partition->version()->feeds_of(table.id) : nullptr;
    if (!feeds) continue;
    for (const auto& [source, state] : *feeds) {
      const std::int64_t lag_us =
          std::max<std::int64_t>(env.loop.wall_us() - std::max<std::int64_t>(state.current_us, 0), 0);
      reports.push_back({name, source, lag_us, !state.has_been_whole(), state.rejected});
    }
  }
  return reports;
}

}  // namespace th
