#include "archive/repartition/repartition.h"

#include "ingest/sources/sources.h"
#include "ingest/write/partition_key.h"
#include "partition/apply_changes.h"
#include "partition/taken_rows.h"
#include "rows/column/partition_hash.h"
#include "tallyhost/abi/chunk.h"

namespace th::archive {
namespace {

// Each new partition of a run gathers this much. The widest row still fits beside it.
constexpr std::size_t kEnoughBytes = 768_KiB;
static_assert(kEnoughBytes + kMaxColumns * (abi::kMaxStringBytes + 16) < Repartition::kMostStepBytes);

Result<bool> is_under_way(OldPartitions& old, TableId table, const SourceRecord& record) {
  if (!record.feed && record.position == record.rows) return false;
  for (PartitionId partition; partition.value < old.count(); partition = partition.next()) {
    WriteMemory& writes = old[partition].writes;
    if (TH_TRY(record.feed ? is_ahead_of_feed(writes, table, record.ticket.id, *record.feed)
                           : TakenRows::is_ahead_of(writes, table, record)))
      return true;
  }
  return false;
}

// What each partition has taken beyond a source's record is known only for that partition's rows. Without it, the
// source would bring erased rows back and undo later changes.
Result<> check_sources(OldPartitions& old, const std::string& name, TableId table) {
  const std::unique_ptr<SourceTable>& sources = old[keeper_of_sources(table, old.count())].tables.at(table).sources;
  for (ListSources list; sources;) {
    const SourceRecords page = TH_TRY(TH_TRY(sources->apply(list)));
    for (const SourceRecord& record : page) {
      if (!TH_TRY(is_under_way(old, table, record))) continue;
      return fail(Code::conflict, "source_under_way",
                  "table {} had stored a part of a load or a batch of {}. Let loads end and stop followers before "
                  "the backup, or choose such a time in the archive. For a load that will never end, run "
                  "`tallyhost source forget` before the backup, if need be after a restore into the same number",
                  name, record.name);
    }
    if (page.size() < ListSources::kPage) break;
    list.from_hash = hash_of_source_name(page.back().name) + 1;
  }
  return {};
}

}  // namespace

// Neighbouring new partitions, which are filled in one pass over the old ones that share keys with them.
class Repartition::Run {
 public:
  Run(const Repartition& whole, const GroupSink& sink, PartitionId first, PartitionId end)
      : whole_(whole), old_(*whole.old_), sink_(sink), first_(first), end_(end) {
    const PartitionId last = overlap(PartitionId(end.value - 1), whole.partitions(), old_.count()).last;
    for (PartitionId one = overlap(first, whole.partitions(), old_.count()).first; one <= last; one = one.next())
      donors_.push_back(one);
  }

  Result<> cut() {
    const Contents& any = old_[PartitionId(0)];
    std::vector<PutTable> tables;
    for (const auto& [id, table] : any.tables.all()) tables.push_back({id, table.version, table.rows.shape().schema});
    std::set<TableId> with_plain_rows;  // Nothing tells which of a donor's rows those are.
    std::map<TableId, Emptied> emptied;
    for (const PartitionId donor : donors_) {
      for (const auto& [id, table] : old_[donor].tables.all()) {
        // Every member is named, so that a new one does not compile until it has been thought of here.
        const auto& [version, rows, floor, old_claims, sources, has_plain_rows, first, last_emptied] = table;
        if (*has_plain_rows && rows.version().live_rows() > 0) with_plain_rows.insert(id);
        if (!last_emptied.is_left_out()) emptied[id] = std::max(emptied[id], *last_emptied);
      }
    }
    for (auto& [id, last] : emptied) last.watching_feed = 0;  // It may have ended in some donor.
    TH_TRY(for_each_partition([&](PartitionId /*partition*/, StepSink& sink) {
      return cut_opening(tables, {any.dropped.begin(), any.dropped.end()},
                         {with_plain_rows.begin(), with_plain_rows.end()}, emptied, old_.clock_us(), sink);
    }));
    for (const PutTable& table : tables) {
      TH_TRY(move_rows(table.table));
      TH_TRY(move_old_claims(table));
      TH_TRY(move_sources(table.table));
    }
    TH_TRY(move_deleted_versions());
    TH_TRY(move_keys());
    return for_each_partition([&](PartitionId /*partition*/, StepSink& sink) { return cut_ending(tables, sink); });
  }

 private:
  // Gathers the rows of one table, and passes over those of other runs.
  class Shares {
   public:
    Shares(const Run& run, Owner owner, TableId table, const Schema& schema)
        : run_(run), owner_(owner), table_(table), schema_(schema) {}

    Result<> add(PartitionId partition, std::span<const Value> row) {
      if (partition < run_.first_ || partition >= run_.end_) return {};
      const auto batch = batches_.try_emplace(partition, schema_).first;
      batch->second.append(row);
      return batch->second.size_bytes() < kEnoughBytes ? Result<>() : flush(partition);
    }

    Result<> finish() {
      while (!batches_.empty()) TH_TRY(flush(batches_.begin()->first));
      return {};
    }

   private:
    Result<> flush(PartitionId partition) {
      StepSink sink = run_.sink_of(partition);
      return cut_rows(owner_, table_, std::move(batches_.extract(partition).mapped()).finish(), sink);
    }

    const Run& run_;
    Owner owner_;
    TableId table_;
    const Schema& schema_;
    std::map<PartitionId, RowBatchBuilder> batches_;
  };

  StepSink sink_of(PartitionId partition) const { return std::bind_front(std::cref(sink_), group_of(partition)); }

  Result<> for_each_partition(absl::FunctionRef<Result<>(PartitionId, StepSink&)> visit) const {
    for (PartitionId partition = first_; partition < end_; partition = partition.next()) {
      StepSink sink = sink_of(partition);
      TH_TRY(visit(partition, sink));
    }
    return {};
  }

  // The oldest blocks come first, so that the new partition's blocks also cover short times.
  Result<> move_rows(TableId table) {
    const rows::Shape& shape = old_[donors_.front()].tables.at(table).rows.shape();
    std::multimap<std::int64_t, const rows::Segment*> by_order;
    for (const PartitionId donor : donors_) {
      for (const rows::Segment& segment : old_[donor].tables.at(table).rows.version().layout->segments)
        by_order.emplace(segment.order.min, &segment);
    }
    Shares shares(*this, Owner::table, table, shape.schema);
    for (const auto& [order, segment] : by_order) {
      TH_TRY(visit_rows(shape, *segment, [&](std::span<const Value> row) {
        return shares.add(partition_of_key(row[shape.partition], whole_.partitions()), row);
      }));
    }
    return shares.finish();
  }

  // A claim starts with its row's partition key, or for a string with that key's hash.
  Result<> move_old_claims(const PutTable& table) {
    const bool by_text = table.schema.find(table.schema.partition_by)->type == ColumnType::string;
    for (const PartitionId donor : donors_) {
      const std::unique_ptr<OldClaims>& claims = old_[donor].tables.at(table.table).old_claims;
      if (!claims) continue;
      Shares shares(*this, Owner::old_claims, table.table, claims->table().shape().schema);
      TH_TRY(visit_rows(claims->table(), [&](std::span<const Value> row) {
        const auto token = std::get<std::int64_t>(row.front());
        return shares.add(by_text ? partition_for_hash(static_cast<std::uint64_t>(token), whole_.partitions())
                                  : partition_for(token, whole_.partitions()),
                          row);
      }));
      TH_TRY(shares.finish());
    }
    return {};
  }

  Result<> move_sources(TableId table) {
    const PartitionId keeper = keeper_of_sources(table, whole_.partitions());
    const std::unique_ptr<SourceTable>& sources = old_[keeper_of_sources(table, old_.count())].tables.at(table).sources;
    if (!sources || keeper < first_ || keeper >= end_) return {};
    Shares shares(*this, Owner::sources, table, sources->table().shape().schema);
    TH_TRY(visit_rows(sources->table(), [&](std::span<const Value> row) { return shares.add(keeper, row); }));
    return shares.finish();
  }

  // They hold no partition key, so each goes to every partition that its row could belong to. After an earlier restore
  // of this kind, two old partitions may so have the same one.
  Result<> move_deleted_versions() {
    using enum DeletedVersions::Position;
    using Row = std::array<Value, kPositions>;
    return for_each_partition([&](PartitionId partition, StepSink& /*sink*/) -> Result<> {
      std::map<std::pair<Value, Value>, Row> by_hash;
      const auto [first, last] = overlap(partition, whole_.partitions(), old_.count());
      for (PartitionId donor = first; donor <= last; donor = donor.next()) {
        TH_TRY(visit_rows(old_[donor].deleted.table(), [&](std::span<Value> row) {
          std::get<std::int64_t>(row[kUntil]) += old_.behind_us(donor);
          Row& kept = by_hash[{row[kHashHigh], row[kHashLow]}];
          for (std::size_t at = 0; at < kept.size(); ++at) kept[at] = std::max(kept[at], row[at]);  // Null is least.
          return Result<>();
        }));
      }
      std::multimap<Value, const Row*> by_end;
      for (const auto& [hash, row] : by_hash) by_end.emplace(row[kUntil], &row);
      Shares shares(*this, Owner::deleted_versions, TableId(), old_[first].deleted.table().shape().schema);
      for (const auto& [until, row] : by_end) TH_TRY(shares.add(partition, *row));
      return shares.finish();
    });
  }

  Result<> move_keys() {
    return for_each_partition([&](PartitionId partition, StepSink& /*sink*/) -> Result<> {
      Shares shares(*this, Owner::table, TableId(), old_[donors_.front()].writes.keyed().shape().schema);
      for (const MovedKey& key : whole_.keys_[partition.value]) TH_TRY(shares.add(partition, key.row()));
      return shares.finish();
    });
  }

  const Repartition& whole_;
  OldPartitions& old_;
  const GroupSink& sink_;
  PartitionId first_;
  PartitionId end_;
  std::vector<PartitionId> donors_;
};

Result<Repartition> Repartition::plan(OldPartitions& old, const Catalog& catalog, std::uint32_t partitions) {
  old.finish();
  for (const auto& [name, table] : catalog.tables) TH_TRY(check_sources(old, name, table.id));
  return Repartition(old, TH_TRY(archive::move_keys(old, partitions)));
}

// A run about as wide as an old partition reads each of those twice at most.
Result<> Repartition::cut(const GroupSink& sink, unsigned lane, unsigned lanes) const {
  const std::uint32_t width = 1 + (partitions() - 1) / std::max(old_->count(), lanes);
  for (std::uint32_t first = lane * width; first < partitions(); first += lanes * width)
    TH_TRY(Run(*this, sink, PartitionId(first), PartitionId(std::min(first + width, partitions()))).cut());
  return {};
}

}  // namespace th::archive
