#include "ingest/sources/feeds.h"

#include "base/codec.h"
#include "ingest/formats/cells.h"
#include "ingest/sources/sources.h"
#include "ingest/write/stage_guard.h"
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

Result<FeedRequest> parse_request(const Schema& schema, std::string_view body) {
  const auto is_whole = [](const RowChange& change) {
    return change.kind != RowChange::Kind::patch && change.kind != RowChange::Kind::clear && change.kept.empty();
  };
  Result<FeedRequest> request = decode<FeedRequest>(body);
  if (!request || !std::ranges::all_of(request->batch.changes, is_whole) || *request->copy_step == CopyStep::begin ||
      *request->asks_for_writers || *request->spares_other_rows || *request->watch_step != WatchStep::none)
    return fail(Code::bad_request, "bad_batch", "this body is not one that `tallyhost follow` sends");
  if (request->columns > schema.columns.size())
    return fail(Code::unavailable, "newer_schema", "this node has yet to hear of a change of the table");
  if (request->columns < schema.columns.size())
    return fail(Code::conflict, kTableAltered, "the table has gained a column");
  return request;
}

// The commit at which a batch ends, if that is known. A request that only saves a state says nothing of it.
std::optional<FeedPosition> last_commit_of(const FeedRequest& request) {
  const std::vector<FeedPosition>& before = request.advance.state.positions;
  if (*request.transaction_step == TransactionStep::goes_on || before.size() != 1) return std::nullopt;
  if (!request.batch.changes.empty()) return request.batch.changes.back().position;
  return *request.transaction_step == TransactionStep::ends ? std::optional(before.front()) : std::nullopt;
}

// What the commands for all partitions have in common.
ApplyChanges empty_share(const Catalog& catalog, const TableInfo& table, const Sender& sender,
                         const FeedRequest& request, Duration keep) {
  ApplyChanges share{.table = table.id,
                     .ticket = request.advance.ticket,
                     .era = request.advance.state.era,
                     .batch = {.by_version = request.batch.by_version},
                     .catalog_version = catalog.version,
                     .keep_us = keep.count(),
                     .copy_step = request.copy_step};
  share.version_by.set(catalog.level, table.schema.version_by);
  share.first_generation.set(catalog.level, table.first_generation());
  share.ends_in_transaction.set(catalog.level, *request.transaction_step == TransactionStep::goes_on);
  share.whole_through.set(catalog.level, last_commit_of(request));
  share.erased.set(catalog.level, erased_rows_of(table, sender));
  share.unconfirmed_version.set(catalog.level, table.version);
  share.cut_step.set(catalog.level, *request.cut_step);
  const auto is_this = [&](const auto& named) { return named.second.table.id == table.id; };
  share.is_staged.set(catalog.level, std::ranges::any_of(*catalog.staged, is_this));
  return share;
}

Result<std::vector<Proposal>> split_batch(const Catalog& catalog, const Schema& schema, const FeedRequest& request,
                                          ApplyChanges empty) {
  const std::uint32_t partitions = catalog.partitions;
  struct Share {
    explicit Share(const Schema& of) : rows(of) {}

    RowBatchBuilder rows;
    std::vector<RowChange> changes;
  };
  std::map<PartitionId, Share> shares;
  if (request.only_fences() || *request.copy_step == CopyStep::end || *request.cut_step != CutStep::none ||
      *request.transaction_step == TransactionStep::ends) {
    for (PartitionId each(0); each.value < partitions; ++each.value) shares.try_emplace(each, schema);
  }
  const EncodedRows rows = TH_TRY(open_changes(schema, request.batch));
  const std::size_t key = position_of(schema, schema.partition_by);
  std::vector<Value> scratch;
  for (std::uint32_t at = 0; const RowChange& change : request.batch.changes) {
    const std::span<const Value> row = rows.row(at++, scratch);
    if (!std::ranges::equal(schema.columns, row, can_hold))
      return fail(Code::bad_request, "bad_batch", "a change has a value that its column cannot hold");
    Share& share = shares.try_emplace(partition_of_key(row[key], partitions), schema).first->second;
    share.changes.push_back(change);
    share.rows.append(row);
  }
  if (const auto& before = request.advance.state.positions; before.size() == 1 && !request.batch.changes.empty()) {
    empty.share_of.set(catalog.level, {request.batch.changes.back().position, before.front(),
                                       static_cast<std::uint32_t>(shares.size())});
  }
  std::vector<Proposal> proposals;
  for (auto& [partition, share] : shares) {
    ApplyChanges command = empty;
    command.batch.changes = std::move(share.changes);
    command.batch.rows = std::move(share.rows).finish();
    proposals.push_back({group_of(partition), encode(PartitionCommand(std::move(command)))});
  }
  return proposals;
}

}  // namespace

Result<> add_outcomes(ChangesOutcome& total, std::span<const Result<Bytes>> outcomes) {
  Result<> fenced;
  LastBatch last = *total.last_batch;
  std::vector<FeedPosition> applied = *total.applied;
  for (const Result<Bytes>& bytes : outcomes) {
    const Result<ChangesOutcome> outcome = decode_changes(bytes);
    if (outcome) {
      add(total.counts, outcome->counts);
      for (const RowChange& change : *outcome->tied) total.name_tie(change);
      last.add(*outcome->last_batch);
      applied.resize(std::max(applied.size(), outcome->applied->size()));
      std::ranges::transform(*outcome->applied, applied, applied.begin(), std::ranges::max);
    } else if (outcome.error().reason == kSourceFenced) {
      fenced = std::unexpected(outcome.error());
    } else {
      return std::unexpected(outcome.error());
    }
  }
  total.last_batch.set(4, last);  // Both are empty unless they were asked for.
  total.applied.set(4, std::move(applied));
  return fenced;
}

struct Feeds::Plan {
  static Result<Plan> make(const Catalog& catalog, TableId id, Sender sender, Duration keep, std::string_view body);

  Proposal advance;
  std::vector<Proposal> shares;
};

// A request without changes passes the table's marks, so that a follower can always be fenced, or its source ended.
Result<Feeds::Plan> Feeds::Plan::make(const Catalog& catalog, TableId id, Sender sender, Duration keep,
                                      std::string_view body) {
  const auto [name, table] = catalog.find_table(id);
  const FeedRequest request = TH_TRY(parse_request(table->schema, body));
  std::optional<std::uint64_t> losses;
  if (!request.batch.changes.empty()) {
    sender.writer = sender.writer.value_or(request.advance.name_hash);
    TH_TRY(check_writer(catalog, *name, *table, sender));
    losses = catalog.losses();
  }
  return Plan{
      use_sources(catalog.level, id, catalog.partitions, request.advance, {}, losses),
      TH_TRY(split_batch(catalog, table->schema, request, empty_share(catalog, *table, sender, request, keep)))};
}

void Feeds::apply(TableId table, std::optional<std::uint64_t> version, const Sender& sender, Bytes body,
                  Instant deadline, Done<ChangesOutcome> done) {
  const std::shared_ptr<const Catalog> catalog = cluster_.catalog();
  const auto [name, info] = catalog->find_table(table);
  if (info == nullptr) return done(fail(Code::not_found, "unknown_table", "the table has been dropped"));
  if (catalog->is_closing(*name)) return done(table_closing(*name));
  if (version && *version < info->version)
    return done(fail(Code::conflict, kTableAltered, "the table has been altered"));
  if (version && *version > info->version)
    return done(fail(Code::unavailable, "newer_schema", "this node has yet to hear of a change of the table"));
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

  const Duration keep = env_.limits.deleted_version_retention;
  const Pool pool = body.size() > kSmallBodyBytes ? Pool::storage : Pool::request;
  offload(
      env_, pool, [=, body = std::move(body)] { return Plan::make(*catalog, table, sender, keep, body); },
      [=, this, finish = std::move(finish)](Result<Plan> plan) mutable {
        if (plan) return commit(*std::move(plan), deadline, std::move(finish));
        if (plan.error().code != Code::conflict) return finish(std::unexpected(plan.error()));
        confirm_refusal(cluster_, catalog->version, plan.error(), [finish = std::move(finish)](Error error) mutable {
          finish(std::unexpected(std::move(error)));
        });
      });
}

void Feeds::commit(Plan plan, Instant deadline, Done<ChangesOutcome> done) {
  auto apply_shares = [this, shares = std::move(plan.shares), deadline,
                       done = std::move(done)](const std::vector<Result<Bytes>>& advanced) mutable {
    if (const Result<SourceRecords> checked = decode_sources(advanced.front()); !checked)
      return done(std::unexpected(checked.error()));
    if (shares.empty()) return done(ChangesOutcome());
    cluster_.proposer().submit(std::move(shares), deadline, [done = std::move(done)](const auto& outcomes) mutable {
      ChangesOutcome total;
      const Result<> added = add_outcomes(total, outcomes);
      added ? done(std::move(total)) : done(std::unexpected(added.error()));
    });
  };
  cluster_.proposer().submit({std::move(plan.advance)}, deadline, std::move(apply_shares));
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
