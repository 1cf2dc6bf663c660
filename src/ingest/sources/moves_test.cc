#include "ingest/sources/moves.h"

#include <gtest/gtest.h>

#include "ingest/write/partition_key.h"

namespace th {
namespace {

constexpr std::uint32_t kPartitions = 1000;

// Each move has the old account and id, and then the new ones.
std::vector<bool> early_of(const std::vector<std::array<std::int64_t, 4>>& moves) {
  const Schema schema{.columns = {{ColumnId(1), "account"}, {ColumnId(2), "id"}},
                      .partition_by = ColumnId(1),
                      .primary_key = {ColumnId(1), ColumnId(2)}};
  RowBatchBuilder rows(schema);
  ChangeBatch batch;
  for (std::uint64_t commit = 0; const auto& move : moves) {
    batch.changes.push_back({RowChange::Kind::leave, 0, {++commit, 1}});
    batch.changes.push_back({RowChange::Kind::put, 0, {commit, 2}});
    rows.append(std::array<Value, 2>{move[0], move[1]});
    rows.append(std::array<Value, 2>{move[2], move[3]});
  }
  batch.rows = std::move(rows).finish();
  return early_leaves(schema, kPartitions, batch.changes, open_changes(schema, batch).value());
}

TEST(Moves, OnlyARowThatEndsInAnotherPartitionLeavesEarly) {
  ASSERT_NE(partition_of_key(std::int64_t{1}, kPartitions), partition_of_key(std::int64_t{2}, kPartitions));
  EXPECT_EQ(early_of({{1, 1, 1, 2}, {1, 5, 2, 5}}), (std::vector{false, false, true, false}));
  EXPECT_EQ(early_of({{1, 1, 1, 2}, {1, 2, 2, 2}}), (std::vector{true, false, true, false}));
  EXPECT_EQ(early_of({{1, 2, 2, 2}, {1, 1, 1, 2}}), (std::vector{true, false, false, false}));
}

}  // namespace
}  // namespace th
