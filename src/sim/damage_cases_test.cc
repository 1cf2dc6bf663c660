// Damage that a client's request is the first to meet. The ledger judges every read.

#include "sim/test_script.h"

namespace th::sim {
namespace {

using Damage = Script;

TEST_P(Damage, AReadOfOneKeyGoesOnToTheNextLeader) {
  world.limits().memory_table_rows = 2;
  world.limits().new_rows_bytes = 1;  // Rows go to files at once.
  for (const NodeId node : bed.nodes()) restart(node);
  ASSERT_TRUE(bed.run_until_healthy(60s));
  for (int row = 0; row < 4; ++row) write(kGateway);
  world.run_for(10s);

  const NodeId leader = bed.leader(kGroup);
  restart(leader);  // So that no cache holds the rows.
  ASSERT_TRUE(bed.run_until_healthy(60s));
  move_leader(kGroup, leader);
  fake::Disk& disk = bed.host(leader).disk();
  for (const std::string& path : disk.paths(fmt::format("groups/{}/", kGroup.value))) {
    if (!path.ends_with(".block")) continue;
    const std::size_t size = read_file(disk.files(), path).value().size();
    for (std::size_t offset = 0; offset < size; ++offset) disk.flip_bit(path, offset);
  }

  const std::uint64_t damaged = probe_counts()["replica.damaged"];
  const std::uint64_t checked = stage.counts["read.checked"];
  stage.callers.read(account_in(kPartition), kGateway);
  world.run_for(6s);
  EXPECT_GT(probe_counts()["replica.damaged"], damaged);
  EXPECT_GT(stage.counts["read.checked"], checked);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Damage, kScriptSeeds);

}  // namespace
}  // namespace th::sim
