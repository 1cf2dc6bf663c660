#include "ingest/sources/sources.h"

#include "base/codec.h"
#include "base/contains.h"
#include "catalog/staging.h"
#include "ingest/formats/row_numbers.h"
#include "ingest/read/stored_rows.h"
#include "ingest/sources/row_run.h"
#include "ingest/write/stage_guard.h"
#include "ingest/write/write.h"

namespace th {
namespace {

constexpr std::size_t kMostKeyBytes = 4_MiB;  // Half a piece of a load, so they fit wherever that does.
constexpr std::size_t kMostEqualRows = 65536;
constexpr Duration kAskPatience = 10s;  // A core scans some hundred million rows in that time.

// A node of release 0.8.0 may still ask on behalf of its own commands.
bool is_of_old_command(const SweepSource& sweep) {
  return *sweep.hashed_rows != 0 || sweep.known_ids->has_value() || *sweep.through != 0;
}

Result<SourceRows> find_strays(const PartitionVersion& version, TableId table, const Schema& schema,
                               NumberingColumns numbers, const Strays& strays, LeaderHint leader) {
  std::vector<std::size_t> places;
  for (const ColumnId column : schema.primary_key) places.push_back(position_of(schema, column));
  RowHasher hasher(schema, kMaxColumns);
  std::vector<Value> row(schema.columns.size());
  std::set<std::uint64_t> ids;
  std::set<std::uint64_t> positions;
  std::uint64_t count = 0;
  TH_TRY(visit_stored_rows(version, {table, schema.primary_key}, nullptr, [&](std::span<const Value> key) {
    for (std::size_t at = 0; at < key.size(); ++at) row[places[at]] = key[at];
    const auto position = static_cast<std::uint64_t>(std::get<std::int64_t>(std::exchange(row[numbers.row], {})));
    const std::uint64_t id = source_id_of(std::get<std::int64_t>(std::exchange(row[numbers.digest], {})), position);
    if (position == 0 || position > strays.through || std::ranges::binary_search(strays.known_ids, id)) return true;
    if (!ids.contains(id)) positions.insert(positions.size() < Strays::kMostSought ? position : 0);
    if (ids.size() < kMostEqualRows) ids.insert(id);
    if (std::ranges::binary_search(strays.sought, SoughtRow{position, hasher.hash_of({.as_read = row})})) ++count;
    return true;
  }));
  std::vector<EqualRow> found;
  found.reserve(positions.size());
  for (const std::uint64_t position : positions) found.push_back({{position}});
  SourceRows rows{leader, count};
  rows.equal.set(2, std::move(found));
  return rows;
}

Result<SourceRows> scan(const PartitionVersion& version, const FindSourceRows& request, LeaderHint leader) {
  if (is_of_old_command(request.sweep)) return command_is_too_old();
  const Schema& schema = *TH_TRY(stored_schema(version, request.table));
  if (*request.sweep.counts_all) return SourceRows{leader, version.find(request.table)->live_rows()};
  SourceRows found{leader, 0};
  const std::optional<NumberingColumns> numbering = numbering_columns(schema);
  if (!numbering) return found;
  if (const std::optional<Strays>& strays = *request.sweep.strays)
    return find_strays(version, request.table, schema, *numbering, *strays, leader);
  ScanSpec spec{request.table, schema.primary_key};
  RowHasher hasher(schema, kMaxColumns);
  const std::vector<SoughtRow>& sought = *request.sweep.sought;
  std::vector<EqualRow> equal;
  for (const Column& column : schema.columns) {
    if (!sought.empty() && !column.is_hole() && !contains(spec.columns, column.id)) spec.columns.push_back(column.id);
  }
  std::vector<std::size_t> positions;
  for (const ColumnId column : spec.columns) positions.push_back(position_of(schema, column));
  RowBatchBuilder keys(schema);
  std::vector<Value> row(schema.columns.size());
  std::vector<Value> as_read;
  std::uint64_t count = 0;
  TH_TRY(visit_stored_rows(version, spec, nullptr, [&, numbers = *numbering](std::span<const Value> key) {
    for (std::size_t at = 0; at < key.size(); ++at) row[positions[at]] = key[at];
    const auto position = static_cast<std::uint64_t>(std::get<std::int64_t>(row[numbers.row]));
    const std::int64_t digest = std::get<std::int64_t>(row[numbers.digest]);
    if (equal.size() < kMostEqualRows && std::ranges::binary_search(sought, position, {}, &SoughtRow::position)) {
      as_read = row;
      as_read[numbers.row] = as_read[numbers.digest] = Value();
      const SoughtRow stored{position, hasher.hash_of({.numbered = true, .as_read = as_read})};
      const SoughtRow by_digest{position, static_cast<std::uint64_t>(digest)};
      if (std::ranges::binary_search(sought, stored) || std::ranges::binary_search(sought, by_digest))
        equal.push_back({stored, digest});
    }
    if (digest != digest_of(request.sweep.ticket.id, position)) return true;
    ++count;
    if (request.sweep.deletes) keys.append(row);
    found.more = keys.size_bytes() >= kMostKeyBytes;
    return !found.more;
  }));
  found.count = count;
  found.equal.set(2, std::move(equal));
  found.primary_keys = std::move(keys).finish();
  return found;
}

}  // namespace

PartitionId keeper_of_sources(TableId table, std::uint32_t partitions) {
  return partition_for(std::int64_t{table.value}, partitions);
}

Proposal use_sources(Level level, TableId table, std::uint32_t partitions, SourceRequest request, const WriteId& write,
                     std::optional<std::uint64_t> losses) {
  UseSources use{table, std::move(request), write};
  use.long_records.set(level, true);
  use.losses.set(level, losses);
  return {group_of(keeper_of_sources(table, partitions)), encode(PartitionCommand(std::move(use)))};
}

Result<SourceRecords> decode_sources(const Result<Bytes>& outcome) {
  if (!outcome) return std::unexpected(outcome.error());
  return TH_TRY(decode<Result<SourceRecords>>(*outcome));
}

Sources::Sources(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster)
    : env_(env), cluster_(cluster), reads_(env, bus, replicas, cluster, kAskPatience, scan), settler_(env, cluster) {}

void Sources::use(TableId table, SourceRequest request, const WriteId& write, Instant deadline,
                  Done<SourceRecords> done) {
  const bool advances = std::holds_alternative<AdvanceSource>(request);
  const Catalog& catalog = *cluster_.catalog();
  std::optional<std::uint64_t> losses;
  if (const TableInfo* info = catalog.find_table(table).second;
      info != nullptr && std::holds_alternative<TakeFeed>(request))
    losses = *info->checked_losses;
  cluster_.proposer().submit({use_sources(catalog.level, table, catalog.partitions, std::move(request), write, losses)},
                             deadline, [=, this, done = std::move(done)](const auto& outcomes) mutable {
                               Result<SourceRecords> records = decode_sources(outcomes.front());
                               if (advances && records) settler_.note(table, records->at(0));
                               done(std::move(records));
                             });
}

// A deletion fences the source's loads in the partition first, or a late piece could follow the scan.
void Sources::sweep(TableId table, const SweepSource& sweep, Instant deadline, Done<Swept> done) {
  if (sweep.partition.value >= cluster_.catalog()->partitions)
    return done(fail(Code::bad_request, "bad_source", "there is no partition {}", sweep.partition));
  if (*sweep.asks_erased || sweep.strays->has_value()) {
    if (const Result<> level = check_staging_level(cluster_.catalog()->level, kPinningLevel); !level)
      return done(std::unexpected(level.error()));
    if (sweep.deletes) return done(fail(Code::bad_request, "bad_source", "such a sweep deletes nothing"));
  }
  if (*sweep.asks_erased) return ask_erased(table, sweep.partition, deadline, std::move(done));
  const FindSourceRows request{table, sweep};
  if (!sweep.deletes) return find(request, deadline, std::move(done));
  erase(request, {}, deadline, [=, this, done = std::move(done)](const Result<>& fenced) mutable {
    fenced ? find(request, deadline, std::move(done)) : done(std::unexpected(fenced.error()));
  });
}

void Sources::draw_turn(TableId table, bool raises, Instant deadline, Done<std::uint64_t> done) {
  const Proposal draw{group_of(keeper_of_sources(table, cluster_.catalog()->partitions)),
                      encode(PartitionCommand(DrawTurn{table, raises, env_.loop.wall_us()}))};
  cluster_.proposer().submit({draw}, deadline, [done = std::move(done)](const auto& outcomes) mutable {
    done([&]() -> Result<std::uint64_t> { return TH_TRY(decode<Result<std::uint64_t>>(TH_TRY(outcomes.front()))); }());
  });
}

std::optional<PartitionId> Sources::after(PartitionId partition) const {
  return partition.next().value < cluster_.catalog()->partitions ? std::optional(partition.next()) : std::nullopt;
}

void Sources::ask_erased(TableId table, PartitionId partition, Instant deadline, Done<Swept> done) {
  const std::shared_ptr<const Catalog> catalog = cluster_.catalog();
  AskErased question{table};
  if (const TableInfo* const info = catalog->find_table(table).second;
      info != nullptr && !numbering_columns(info->schema))
    question.first_generation.set(catalog->level, info->first_generation());
  const Proposal ask{group_of(partition), encode(PartitionCommand(question))};
  cluster_.proposer().submit({ask}, deadline,
                             [next = after(partition), done = std::move(done)](const auto& outcomes) mutable {
                               done([&]() -> Result<Swept> {
                                 const bool is_marked = TH_TRY(TH_TRY(decode<Result<bool>>(TH_TRY(outcomes.front()))));
                                 return is_marked ? Swept{1} : Swept{0, next};
                               }());
                             });
}

void Sources::find(const FindSourceRows& request, Instant deadline, Done<Swept> done) {
  reads_.ask(request, deadline, [=, this, done = std::move(done)](Result<SourceRows> found) mutable {
    if (!found) return done(std::unexpected(found.error()));
    Swept swept{found->count.value_or(0)};
    swept.equal = std::move(found->equal);
    swept.next = found->more ? request.partition() : after(request.partition());
    if (!request.sweep.deletes || swept.rows == 0) return done(swept);
    erase(request, std::move(found->primary_keys), deadline,
          [swept, done = std::move(done)](const Result<>& erased) mutable {
            erased ? done(swept) : done(std::unexpected(erased.error()));
          });
  });
}

void Sources::erase(const FindSourceRows& request, Bytes primary_keys, Instant deadline, Done<> done) {
  const Catalog& catalog = *cluster_.catalog();
  const auto [name, table] = catalog.find_table(request.table);
  if (table == nullptr) return done(fail(Code::not_found, "unknown_table", "the table has been dropped or replaced"));
  if (catalog.is_closing(*name)) return done(table_closing(*name));
  if (auto abandon = voiding_of_stage(catalog, *name, *table)) {
    return void_stage(env_, cluster_, *std::move(abandon), deadline,
                      [=, this, keys = std::move(primary_keys), done = std::move(done)](Result<> voided) mutable {
                        voided ? erase(request, std::move(keys), deadline, std::move(done)) : done(std::move(voided));
                      });
  }
  // It needs no id, as no load stores these keys again.
  DeleteRows command{.table = request.table,
                     .partition_keys = no_keys(table->schema),
                     .primary_keys = std::move(primary_keys),
                     .keep_us = env_.limits.deleted_version_retention.count(),
                     .span = SourceSpan{request.sweep.ticket}};
  command.first_generation.set(catalog.level, table->first_generation());
  command.catalog_version.set(catalog.level, catalog.version);
  cluster_.proposer().submit({{group_of(request.partition()), encode(PartitionCommand(std::move(command)))}}, deadline,
                             [done = std::move(done)](const auto& outcomes) mutable {
                               const Result<WriteOutcome> outcome = decode_outcome(outcomes.front());
                               done(outcome ? Result<>() : std::unexpected(outcome.error()));
                             });
}

}  // namespace th
