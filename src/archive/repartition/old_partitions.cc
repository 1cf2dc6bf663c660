#include "archive/repartition/old_partitions.h"

#include "base/metrics.h"
#include "ingest/read/row_page.h"
#include "rows/block/block_cache.h"

namespace th::archive {
namespace {

// The logs of all partitions are replayed side by side, so each may hold this much of its steps in memory.
constexpr std::uint64_t kMostUnsavedBytes = 2_MiB;
// For the filters and columns in which replayed writes look for their keys.
constexpr std::uint64_t kCacheBytes = 1_GiB;

}  // namespace

OldPartitions::OldPartitions(Env& env, std::uint32_t partitions) {
  const auto cache = std::make_shared<rows::BlockCache>(kCacheBytes, env.metrics);
  for (std::uint32_t number = 0; number < partitions; ++number) {
    const auto home = std::make_shared<const rows::BlockHome>(
        rows::BlockHome{env, std::to_string(number), cache, [](const Error& /*also returned by the read*/) {}});
    // With dictionaries in common, a race between the threads would decide where blocks end, and so the steps.
    partitions_.push_back({*load_contents({}, home, std::make_shared<rows::Shapes>())});
  }
}

Result<> OldPartitions::apply(PartitionId partition, Bytes step) {
  auto& [contents, unsaved_bytes] = partitions_.at(partition.value);
  const std::uint64_t number = contents.restored.steps;
  const LogIndex index(number + 1);
  unsaved_bytes += step.size();
  const Bytes outcome = TH_TRY(apply_restore_step(contents, {number, std::move(step)}, index));
  std::ignore = TH_TRY(TH_TRY(decode<RestoreOutcome>(outcome)));
  if (unsaved_bytes < kMostUnsavedBytes) return {};
  unsaved_bytes = 0;
  std::ignore = TH_TRY(save_contents(FrozenContents(contents, index), std::to_string(number)));
  return {};
}

void OldPartitions::finish() {
  for (One& one : partitions_) {
    one.contents.for_each_table([](rows::Table& table) { table.seal(); });
    clock_us_ = std::max(clock_us_, one.contents.writes.clock_us());
  }
}

std::int64_t OldPartitions::behind_us(PartitionId partition) const {
  return clock_us_ - partitions_[partition.value].contents.writes.clock_us();
}

Result<> visit_rows(const rows::Shape& shape, const rows::Segment& segment, RowVisitor visit) {
  std::vector<rows::ColumnValues> columns;
  for (std::uint32_t position = 0; position < shape.columns(); ++position)
    columns.push_back(TH_TRY(segment.block->read_column(position, shape.type(position))));
  std::vector<Value> values(columns.size());
  for (std::uint32_t row = 0; row < segment.rows; ++row) {
    if (rows::is_dead(segment.dead, row)) continue;
    for (std::uint32_t position = 0; position < values.size(); ++position)
      values[position] = value_at(columns[position], shape.type(position), row);
    TH_TRY(visit(values));
  }
  return {};
}

Result<> visit_rows(const rows::Table& table, RowVisitor visit) {
  for (const rows::Segment& segment : table.version().layout->segments)
    TH_TRY(visit_rows(table.shape(), segment, visit));
  return {};
}

}  // namespace th::archive
