#include "ingest/sources/moves.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "ingest/write/partition_key.h"

namespace th {
namespace {

constexpr std::uint32_t kPartitions = 1000;

Schema accounts() {
  return {.columns = {{ColumnId(1), "account"}, {ColumnId(2), "id"}},
          .partition_by = ColumnId(1),
          .primary_key = {ColumnId(1), ColumnId(2)}};
}

// Each move has the old account and id, and then the new ones.
std::vector<bool> early_of(const std::vector<std::array<std::int64_t, 4>>& moves) {
  const Schema schema = accounts();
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

TEST(Moves, RoundsDoubleNoRowAndSplitNoTransactionOfOneMove) {
  const Schema schema = accounts();
  for (std::uint32_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const bool is_plain = seed % 2 == 0;
    std::array<std::int64_t, 3> account_of{};  // By id.
    std::vector<std::pair<std::int64_t, std::int64_t>> keys;
    ChangeBatch batch;
    for (std::uint64_t commit = 1; commit <= (is_plain ? kMostRounds : seed); ++commit) {
      for (std::uint64_t minor = 0, moves = is_plain ? 1 : 1 + random() % 3; minor < 2 * moves;) {
        const auto id = static_cast<std::int64_t>(random() % account_of.size());
        batch.changes.push_back({RowChange::Kind::leave, 0, {commit, ++minor}});
        keys.emplace_back(account_of.at(id), id);
        batch.changes.push_back({RowChange::Kind::put, 0, {commit, ++minor}});
        keys.emplace_back(account_of.at(id) = static_cast<std::int64_t>(random() % 4), id);
      }
    }
    RowBatchBuilder rows(schema);
    for (const auto& [account, id] : keys) rows.append(std::array<Value, 2>{account, id});
    batch.rows = std::move(rows).finish();
    const auto plan = plan_rounds(schema, kPartitions, batch.changes, open_changes(schema, batch).value(), true);

    std::map<std::int64_t, std::size_t> last;  // By account.
    for (std::size_t at = 0; at < keys.size(); ++at) {
      const std::size_t before = std::exchange(last.try_emplace(keys[at].first, at).first->second, at);
      const bool is_together = batch.changes[before].position.major == batch.changes[at].position.major;
      ASSERT_TRUE(is_together ? plan[before].round == plan[at].round : plan[before].round <= plan[at].round);
      ASSERT_FALSE(is_plain && plan[at].early);
    }
    std::vector<std::set<std::int64_t>> stored(account_of.size(), {0});
    for (std::uint32_t round = 0; round <= kMostRounds + 2; ++round) {
      auto seen = stored;  // Some partitions apply a round before others.
      for (std::size_t at = 0; at < keys.size(); ++at) {
        if (plan[at].round != round && plan[at].early != round) continue;
        stored[keys[at].second].erase(keys[at].first);
        if (batch.changes[at].kind == RowChange::Kind::put) stored[keys[at].second].insert(keys[at].first);
      }
      for (std::size_t id = 0; id < seen.size(); ++id) {
        seen[id].insert(stored[id].begin(), stored[id].end());
        ASSERT_LE(seen[id].size(), 1U);
      }
    }
    for (std::size_t id = 0; id < stored.size(); ++id) ASSERT_EQ(stored[id], std::set{account_of.at(id)});
  }
}

}  // namespace
}  // namespace th
