#include "partition/restore.h"

#include "base/hash.h"

namespace th {
namespace {

// The next bytes of a block.
struct BlockPiece {
  TableId table;  // None for the remembered keys of writes.
  Bytes bytes;
  std::optional<BlockRecord> completes;
};

struct Step {
  std::optional<std::int64_t> write_clock_us;
  std::vector<PutTable> tables;
  std::vector<BlockPiece> pieces;
};

class Cutter {
 public:
  Cutter(FileSystem& disk, const std::string& folder, Step first, StepSink& sink)
      : disk_(disk), folder_(folder), step_(std::move(first)), sink_(sink) {}

  Result<> add(TableId table, const BlockRecord& record) {
    const auto file = TH_TRY(disk_.open(folder_ + "/" + record.file_name, FileSystem::Mode::read));
    Bytes head(record.summary.head_bytes, '\0');
    TH_TRY(file->read(0, head));
    std::ignore = TH_TRY(rows::parse_head(head, record.summary));
    for (std::uint64_t offset = 0; offset < record.summary.size_bytes;) {
      if (step_bytes_ == RestoreStep::kUsualBytes) TH_TRY(flush());
      const std::uint64_t size = std::min(record.summary.size_bytes - offset, RestoreStep::kUsualBytes - step_bytes_);
      TH_TRY(file->read(offset, step_.pieces.emplace_back(table, Bytes(size, '\0')).bytes));
      offset += size;
      step_bytes_ += size;
    }
    step_.pieces.back().completes = record;
    return {};
  }

  Result<> flush() {
    step_bytes_ = 0;
    return sink_(encode(std::exchange(step_, {})));
  }

 private:
  FileSystem& disk_;
  const std::string& folder_;
  Step step_;
  std::uint64_t step_bytes_ = 0;
  StepSink& sink_;
};

Result<> take_piece(Contents& contents, BlockPiece piece) {
  const auto refusal = [] { return fail(Code::bad_request, "bad_step", "a block is not as the backup describes it"); };
  contents.restored.partial_block += piece.bytes;
  if (!piece.completes) return {};
  rows::BlockImage image{std::move(piece.completes->summary), std::exchange(contents.restored.partial_block, {})};
  const auto found = contents.tables.find(piece.table);
  if (piece.table && found == contents.tables.end()) return refusal();
  rows::Table& table = piece.table ? found->second.rows : contents.writes.keyed();
  if (image.bytes.size() != image.summary.size_bytes || checksum(image.bytes) != image.summary.sum) return refusal();
  const auto dead = check_block(image.summary, piece.completes->dead_stretches, table.shape());
  if (!dead) return refusal();
  table.add_block(std::move(image), *dead);
  return {};
}

}  // namespace

Result<> cut_partition(FileSystem& disk, const std::string& folder, const Checkpoint& checkpoint,
                       const std::vector<PutTable>& tables, StepSink& sink) {
  const Manifest manifest = TH_TRY(read_manifest(disk, folder, checkpoint));
  Cutter cutter(disk, folder, {manifest.write_clock_us, tables}, sink);
  for (const TableRecord& table : manifest.tables) {
    if (std::ranges::find(tables, table.id, &PutTable::table) == tables.end()) continue;
    for (const BlockRecord& block : table.blocks) TH_TRY(cutter.add(table.id, block));
  }
  // The unkeyed writes guarded only the resends of the old cluster.
  for (const BlockRecord& block : manifest.keyed_writes) TH_TRY(cutter.add(TableId(), block));
  return cutter.flush();
}

Bytes apply_restore_step(Contents& contents, const RestoreStep& step) {
  return apply_step<Step>(step, contents.restored.steps, [&](Step body) -> Result<> {
    if (body.write_clock_us) contents.writes.set_clock(std::clamp<std::int64_t>(*body.write_clock_us, 0, 1LL << 60));
    for (const PutTable& table : body.tables) std::ignore = TH_TRY(contents.put_table(table));
    for (BlockPiece& piece : body.pieces) TH_TRY(take_piece(contents, std::move(piece)));
    return {};
  });
}

}  // namespace th
