#include "partition/restore.h"

#include "base/contains.h"
#include "base/hash.h"
#include "base/stored.h"

namespace th {
namespace {

// The next bytes of a block.
struct BlockPiece {
  TableId table;  // None for the remembered keys of writes, and for deleted versions.
  Bytes bytes;
  std::optional<BlockRecord> completes;
  std::optional<std::int64_t> last_place;  // Of the remembered keys to keep.
  Owner owner = Owner::table;
};

// What else the outcomes of the old partition's entries rested on.
struct ReplayStart {
  std::vector<RaiseTableFloor> floors;
  std::vector<TableId> dropped;
  Since<2, std::vector<TableId>> with_plain_rows;
  Since<2, std::map<TableId, Emptied>> emptied;
};

struct MovedRows {
  Owner owner = Owner::table;
  TableId table;
  Bytes rows;  // From a RowBatchBuilder.
};

struct Step {
  std::optional<std::int64_t> write_clock_us;
  std::vector<PutTable> tables;
  std::vector<BlockPiece> pieces;
  std::optional<std::int64_t> place_offset;
  std::vector<WriteId> empty_writes;
  std::vector<WriteId> reserved_writes;
  std::optional<ReplayStart> start;
  std::vector<Bytes> commands;
  std::optional<std::vector<PutTable>> final_tables;
  std::optional<MovedRows> moved;
};

bool is_described(std::string_view block, const rows::BlockSummary& summary) {
  return block.size() == summary.size_bytes && checksum(block) == summary.sum;
}

class Cutter {
 public:
  Cutter(ObjectStore& store, std::string folder, Step first)
      : store_(&store), folder_(std::move(folder)), step_(std::move(first)) {}

  void add(TableId table, const BlockRecord& record, std::optional<std::int64_t> last_place = {},
           Owner owner = Owner::table) {
    blocks_.push_back({.table = table, .completes = record, .last_place = last_place, .owner = owner});
  }

  Result<bool> operator()(StepSink& sink) {
    const bool has_more = next_ < blocks_.size();
    TH_TRY(has_more ? cut(std::move(blocks_[next_++]), sink) : flush(sink));
    return has_more;
  }

 private:
  Result<> cut(BlockPiece last, StepSink& sink) {
    // Checked whole before any of it is sent, since a group cannot give back the start of a block.
    const BlockRecord& record = last.completes.value();
    const std::string path = folder_ + "/" + record.file_name;
    const Bytes block = TH_TRY(store_->get(path));
    if (!is_described(block, record.summary)) return fail(Code::corrupt, "checksum", "{} has the wrong checksum", path);
    std::ignore = TH_TRY(rows::parse_head(block.substr(0, record.summary.head_bytes), record.summary));
    for (std::uint64_t offset = 0; offset < block.size();) {
      if (step_bytes_ == RestoreStep::kUsualBytes) TH_TRY(flush(sink));
      const std::uint64_t size = std::min(block.size() - offset, RestoreStep::kUsualBytes - step_bytes_);
      step_.pieces.emplace_back(last.table, block.substr(offset, size));
      offset += size;
      step_bytes_ += size;
    }
    last.bytes = std::move(step_.pieces.back().bytes);
    step_.pieces.back() = std::move(last);
    return {};
  }

  Result<> flush(StepSink& sink) {
    step_bytes_ = 0;
    return sink(encode(std::exchange(step_, {})));
  }

  ObjectStore* store_;
  std::string folder_;
  std::vector<BlockPiece> blocks_;  // The last piece of each, without its bytes.
  std::size_t next_ = 0;
  Step step_;
  std::uint64_t step_bytes_ = 0;
};

// Null if the partition lacks that table.
rows::Table* table_of(Contents& contents, Owner owner, TableId id) {
  auto* const found = contents.tables.find(id);
  if (id && found == nullptr) return nullptr;
  if (owner == Owner::deleted_versions) return &contents.deleted.table();
  if (owner == Owner::unkeyed_writes) return &contents.writes.unkeyed();
  if (!id) return &contents.writes.keyed();
  if (owner == Owner::old_claims) return &contents.old_claims_of(*found).table();
  if (owner == Owner::sources) return &contents.sources_of(*found).table_to_fill();
  return &found->rows;
}

// The inner error is a local fault, and the outer one a refusal.
Result<Result<>> take_rows(Contents& contents, const MovedRows& moved) {
  const auto refusal = [] { return fail(Code::bad_request, "bad_step", "some rows do not fit their table"); };
  rows::Table* const table = table_of(contents, moved.owner, moved.table);
  if (table == nullptr) return refusal();
  const EncodedRows rows = TH_TRY(table->open_rows(moved.rows));
  for (std::uint32_t position = 0; position < table->shape().columns(); ++position) {
    if (!table->shape().schema.columns[position].nullable && rows.has_null(position)) return refusal();
  }
  const Result<WriteOutcome> written = table->write(rows, OnConflict::skip);
  return Result<Result<>>(std::in_place, written ? Result<>() : std::unexpected(written.error()));
}

// Takes all or none, since a step that was refused comes again.
Result<> take_pieces(Contents& contents, std::vector<BlockPiece> pieces) {
  const auto refusal = [] { return fail(Code::bad_request, "bad_step", "a block is not as the backup describes it"); };
  std::vector<std::tuple<rows::Table*, rows::BlockImage, rows::DeadRows>> blocks;
  Bytes partial = contents.restored.partial_block;
  for (BlockPiece& piece : pieces) {
    partial += piece.bytes;
    if (!piece.completes) continue;
    rows::BlockImage image{std::move(piece.completes->summary), std::exchange(partial, {})};
    rows::Table* const found = table_of(contents, piece.owner, piece.table);
    if (found == nullptr) return refusal();
    rows::Table& table = *found;
    auto dead = check_block(image.summary, piece.completes->dead_stretches, table.shape());
    if (!dead || !is_described(image.bytes, image.summary)) return refusal();
    if (piece.last_place && !piece.table) {
      auto more = *dead ? std::make_shared<rows::RowSet>(**dead) : std::make_shared<rows::RowSet>();
      const auto block = std::make_shared<const rows::Block>(contents.home, table.version().layout->shape, image);
      if (!WriteMemory::mark_later(*block, *piece.last_place, *more)) return refusal();
      if (more->size() == image.summary.rows) continue;
      if (more->size() > 0) dead = std::move(more);
    }
    blocks.emplace_back(&table, std::move(image), *dead);
  }
  contents.restored.partial_block = std::move(partial);
  for (auto& [table, image, dead] : blocks) table->add_block(std::move(image), std::move(dead));
  return {};
}

Result<> cut_ids(std::span<const WriteId> ids, std::vector<WriteId> Step::* field, StepSink& sink) {
  constexpr std::size_t kIdsInAStep = 16384;
  while (!ids.empty()) {
    const auto some = ids.first(std::min(ids.size(), kIdsInAStep));
    Step step;
    (step.*field).assign(some.begin(), some.end());
    TH_TRY(sink(encode(step)));
    ids = ids.subspan(some.size());
  }
  return {};
}

void start_replay(Contents& contents, const ReplayStart& start) {
  contents.restored.replaying = true;
  contents.dropped.insert(start.dropped.begin(), start.dropped.end());
  for (const RaiseTableFloor& floor : start.floors) {
    if (auto* const table = contents.tables.find(floor.table)) table->floor = floor.catalog_version;
  }
  for (auto& [id, table] : contents.tables.touch_all())
    table.has_plain_rows.set(2, contains(*start.with_plain_rows, id));
  for (const auto& [id, emptied] : *start.emptied) {
    if (auto* const table = contents.tables.find(id)) table->emptied.set(2, emptied);
  }
}

// The old cluster's restore and backups are none of this one's.
Result<std::vector<PartitionCommand>> decode_commands(const std::vector<Bytes>& encoded) {
  std::vector<PartitionCommand> commands;
  for (const Bytes& bytes : encoded) {
    PartitionCommand command = TH_TRY(decode_entry<PartitionCommand>(bytes));
    if (!std::holds_alternative<RestoreStep>(command) && !std::holds_alternative<HoldState>(command))
      commands.push_back(std::move(command));
  }
  return commands;
}

// A change of tables may have been on its way to the partitions.
std::vector<PartitionCommand> changes_to(const Contents& contents, const std::vector<PutTable>& tables) {
  std::vector<PartitionCommand> commands(tables.begin(), tables.end());
  for (const auto& [id, table] : contents.tables.all()) {
    if (std::ranges::count(tables, id, &PutTable::table) == 0) commands.emplace_back(DropTable{id});
  }
  return commands;
}

// An error is a local fault.
Result<> replay(Contents& contents, const std::vector<PartitionCommand>& commands, LogIndex index) {
  for (const PartitionCommand& command : commands) {
    if (const auto* ageing = std::get_if<AgeWrites>(&command)) {
      TH_TRY(contents.age(*ageing));
    } else {
      std::ignore = TH_TRY(contents.replay(command, index));
    }
  }
  return {};
}

// A standby is filled again. An error is a local fault.
Result<> forget_all(Contents& contents) {
  Contents empty = TH_TRY(load_contents({}, contents.home, contents.shapes));
  empty.restored.steps = contents.restored.steps;
  contents.for_each_table([](rows::Table& table) { table.retire(); });
  contents = std::move(empty);
  return {};
}

// Floors are versions of the old cluster's catalog.
void end_replay(Contents& contents) {
  for (auto& [id, table] : contents.tables.touch_all()) table.floor = 0;
  contents.restored.replaying = false;
}

Result<Manifest> read_saved_manifest(ObjectStore& store, const std::string& folder, const Checkpoint& checkpoint) {
  return read_manifest(checkpoint, folder, [&](const CheckpointFile& file) -> Result<Bytes> {
    Bytes bytes = TH_TRY(store.get(folder + "/" + file.name));
    if (checksum(bytes) == file.sum) return bytes;
    return fail(Code::corrupt, "checksum", "{}/{} has the wrong checksum", folder, file.name);
  });
}

}  // namespace

Result<> cut_partition(ObjectStore& store, const std::string& folder, const Checkpoint& checkpoint,
                       std::optional<LogIndex> began, StepSink& sink) {
  StepCutter cutter = TH_TRY(open_partition(store, folder, checkpoint, began));
  return cut_all(cutter, sink);
}

Result<StepCutter> open_partition(ObjectStore& store, const std::string& folder, const Checkpoint& checkpoint,
                                  std::optional<LogIndex> began) {
  const Manifest manifest = TH_TRY(read_saved_manifest(store, folder, checkpoint));
  Step first{.write_clock_us = manifest.write_clock_us,
             .place_offset = manifest.restored.place_of(checkpoint.index),
             .start = ReplayStart{.dropped = manifest.dropped}};
  std::vector<TableId> with_plain_rows;  // Only a manifest of level 2 has any, like the next.
  std::map<TableId, Emptied> emptied;
  for (const TableRecord& table : manifest.tables) {
    first.tables.push_back({table.id, table.version, table.schema});
    first.start->floors.push_back({table.id, table.floor});
    if (*table.has_plain_rows) with_plain_rows.push_back(table.id);
    if (!table.emptied.is_left_out()) emptied[table.id] = *table.emptied;
  }
  first.start->with_plain_rows.set(2, std::move(with_plain_rows));
  first.start->emptied.set(2, std::move(emptied));
  Cutter cutter(store, folder, std::move(first));
  for (const TableRecord& table : manifest.tables) {
    for (const BlockRecord& block : table.blocks) cutter.add(table.id, block);
    for (const BlockRecord& block : table.old_claims) cutter.add(table.id, block, {}, Owner::old_claims);
    for (const BlockRecord& block : table.sources) cutter.add(table.id, block, {}, Owner::sources);
  }
  for (const BlockRecord& block : manifest.unkeyed_writes) cutter.add(TableId(), block, {}, Owner::unkeyed_writes);
  const auto last_place = began.transform([&](LogIndex index) { return manifest.restored.place_of(index); });
  for (const BlockRecord& block : manifest.keyed_writes) cutter.add(TableId(), block, last_place);
  for (const BlockRecord& block : manifest.deleted_versions) cutter.add(TableId(), block, {}, Owner::deleted_versions);
  return StepCutter(std::move(cutter));
}

Result<> cut_opening(std::vector<PutTable> tables, std::vector<TableId> dropped, std::vector<TableId> with_plain_rows,
                     std::map<TableId, Emptied> emptied, std::int64_t write_clock_us, StepSink& sink) {
  ReplayStart start{.dropped = std::move(dropped)};
  start.with_plain_rows.set(2, std::move(with_plain_rows));
  start.emptied.set(2, std::move(emptied));
  return sink(encode(Step{.write_clock_us = write_clock_us, .tables = std::move(tables), .start = std::move(start)}));
}

Result<> cut_rows(Owner owner, TableId table, Bytes rows, StepSink& sink) {
  return sink(encode(Step{.moved = MovedRows{owner, table, std::move(rows)}}));
}

Result<> cut_commands(std::vector<Bytes> commands, StepSink& sink) {
  std::ignore = TH_TRY(decode_commands(commands));
  return sink(encode(Step{.commands = std::move(commands)}));
}

Result<> cut_ending(const std::vector<PutTable>& tables, StepSink& sink) {
  return sink(encode(Step{.final_tables = tables}));
}

Result<> visit_saved_writes(ObjectStore& store, const std::string& folder, const Checkpoint& checkpoint,
                            Fn<void(const WriteMemory::Saved&)> visit) {
  rows::Shapes shapes;
  const Manifest manifest = TH_TRY(read_saved_manifest(store, folder, checkpoint));
  for (const BlockRecord& block : manifest.keyed_writes) {
    const std::string path = folder + "/" + block.file_name;
    const rows::BlockImage image{block.summary, TH_TRY(store.get(path))};
    const auto dead = check_block(block.summary, block.dead_stretches, *WriteMemory::shape(shapes));
    if (!dead || !is_described(image.bytes, image.summary))
      return fail(Code::corrupt, "checksum", "{} has the wrong checksum", path);
    const std::vector<WriteMemory::Saved> saved = TH_TRY(WriteMemory::read_block(image, *dead));
    for (const WriteMemory::Saved& one : saved) visit(one);
  }
  return {};
}

Result<> cut_missing_ids(const MissingIds& ids, StepSink& sink) {
  TH_TRY(cut_ids(ids.empty_writes, &Step::empty_writes, sink));
  return cut_ids(ids.reserved, &Step::reserved_writes, sink);
}

Result<Bytes> apply_restore_step(Contents& contents, const RestoreStep& step, LogIndex index) {
  Result<> replayed;
  Bytes outcome = apply_step<Step>(step, contents.restored.steps, [&](Step body) -> Result<> {
    const std::vector<PartitionCommand> commands =
        body.final_tables ? changes_to(contents, *body.final_tables) : TH_TRY(decode_commands(body.commands));
    if (body.start && !step.leap.is_left_out()) replayed = forget_all(contents);
    // All but the pieces is harmless to repeat, and only in the first step.
    if (body.place_offset) contents.restored.place_offset = std::clamp<std::int64_t>(*body.place_offset, 0, 1LL << 60);
    if (body.write_clock_us) contents.writes.set_clock(std::clamp<std::int64_t>(*body.write_clock_us, 0, 1LL << 60));
    for (const PutTable& table : body.tables) std::ignore = TH_TRY(contents.put_table(table));
    TH_TRY(take_pieces(contents, std::move(body.pieces)));
    const Bytes no_rows = encode(Result<WriteOutcome>());
    for (const WriteId& write : body.empty_writes) contents.writes.remember(write, no_rows, 0);
    for (const WriteId& write : body.reserved_writes) contents.writes.reserve(write);
    if (body.start) start_replay(contents, *body.start);
    if (replayed && body.moved) replayed = TH_TRY(take_rows(contents, *body.moved));
    if (replayed) replayed = replay(contents, commands, index);
    if (body.final_tables) end_replay(contents);
    return {};
  });
  TH_TRY(replayed);
  return outcome;
}

}  // namespace th
