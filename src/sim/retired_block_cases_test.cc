// Blocks whose files go between the fence of an order and its scan. The ledger judges every answer.

#include "sim/test_script.h"

namespace th::sim {
namespace {

class RetiredBlocks : public Script {
 protected:
  // Of the rows before `end`.
  void delete_rows_of_the_partition(Ledger::RowId end) {
    std::vector<Ledger::Version> keys;
    for (Ledger::RowId row = 0; row < end; ++row) {
      const std::int64_t account = stage.ledger.account_of(row);
      if (partition_for(account, kShape.partitions) != kPartition) continue;
      stage.ledger.begin_delete(row);
      keys.push_back({.account = account, .row = row});
    }
    ASSERT_THAT(bed.fetch(kGateway, delete_rows(keys)).value(), HasStatus(200));
    for (const Ledger::Version& key : keys) stage.ledger.acknowledge(key.row);
  }
};

TEST_P(RetiredBlocks, ACallWhoseRowsAreDeletedUnderItIsAnswered) {
  constexpr Ledger::RowId kWrites = 4;
  world.limits().memory_table_rows = 2;
  world.limits().new_rows_bytes = 1;  // Rows go to files at once.
  for (const NodeId node : bed.nodes()) restart(node);
  ASSERT_TRUE(bed.run_until_healthy(60s));
  for (Ledger::RowId row = 0; row < kWrites; ++row) write(kGateway);
  world.run_for(10s);

  const NodeId leader = bed.leader(kGroup);
  restart(leader);  // So that no cache holds the rows.
  ASSERT_TRUE(bed.run_until_healthy(60s));
  move_leader(kGroup, leader);

  const std::uint64_t missed = probe_counts()["rows_retired_block_missed"];
  bed.host(leader).stall(Pool::scan);
  const Expected reply = send(stage.callers.prepare({}));
  world.run_for(200ms);
  delete_rows_of_the_partition(Stage::kAccounts + kWrites);
  write(kGateway);  // Its checkpoint removes their files.
  world.run_for(3s);
  bed.host(leader).stall(Pool::scan, false);

  EXPECT_THAT(await(reply), HasStatus(200));
  EXPECT_GT(probe_counts()["rows_retired_block_missed"], missed);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RetiredBlocks, kScriptSeeds);

}  // namespace
}  // namespace th::sim
