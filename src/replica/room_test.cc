#include "replica/room.h"

#include <gtest/gtest.h>

#include "replica/fixture_test.h"

namespace th::replica::test {
namespace {

class ShortDisk : public testing::Test {
 protected:
  static constexpr std::uint64_t kReserve = 16_MiB;

  ShortDisk() {
    Limits& limits = nodes.world.limits();
    limits.disk_reserve_bytes = kReserve;
    limits.log_segment_bytes = 1_MiB;
  }

  fake::Disk& disk(NodeId node) { return nodes.world.host(node).disk(); }

  void propose_at_once(NodeId node, GroupId group, std::uint64_t size_bytes) {
    nodes[node].propose(group, Bytes(size_bytes, 'x'), [](const Result<Bytes>& /*outcome*/) {});
  }

  // The least that was free at any step.
  std::uint64_t run_and_watch(NodeId node, Duration period) {
    std::uint64_t least_bytes = UINT64_MAX;
    const auto watch = [&] {
      least_bytes = std::min(least_bytes, disk(node).free_bytes());
      return false;
    };
    nodes.world.run_until(watch, period);
    return least_bytes;
  }

  Nodes nodes;
};

TEST_F(ShortDisk, C2_EntriesThatCannotBeAppliedAreNotCarriedForEver) {
  nodes.world.limits().log_keep_bytes = 4_MiB;
  for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal) nodes.found(result_group(ordinal), {C, A, B});
  nodes.world.net().isolate(C);
  propose_at_once(C, result_group(0), 600_KiB);  // Too large to be carried.
  for (std::uint32_t ordinal = 1; ordinal < kResultGroups; ++ordinal)
    propose_at_once(C, result_group(ordinal), 100_KiB);
  disk(C).set_free_bytes(kReserve);
  EXPECT_GT(run_and_watch(C, 60s), kReserve / 2);
}

TEST_F(ShortDisk, C2_ABurstOfResultsLeavesAFollowerHalfOfItsReserve) {
  const GroupId group = result_group(0);
  nodes.found(group, {A, B, C});
  disk(C).set_free_bytes(kReserve + 2_MiB);
  nodes.world.run_for(1s);
  nodes.world.net().isolate(B);  // For a moment, in which C has all that is committed.
  for (int count = 0; count < 60; ++count) propose_at_once(A, group, 256_KiB);
  EXPECT_GT(run_and_watch(C, 300ms), kReserve * 3 / 8);
  nodes.world.net().heal();
  disk(C).set_free_bytes(std::nullopt);
  ASSERT_TRUE(nodes.write("after", group));
  EXPECT_TRUE(nodes.await_command(C, "after", group));
}

TEST_F(ShortDisk, C2_CatchingUpOnRowsLeavesTheLastBytes) {
  nodes.found(kGroup, {A, B, C});
  disk(C).set_free_bytes(kReserve / 2);
  nodes.world.run_for(1s);
  for (int count = 0; count < 60; ++count) ASSERT_TRUE(nodes.write(Bytes(256_KiB, 'x')));
  nodes.world.net().isolate(B);
  EXPECT_GT(run_and_watch(C, 10s), kReserve / 16);
  disk(C).set_free_bytes(std::nullopt);
  EXPECT_TRUE(nodes.write("after"));
}

TEST_F(ShortDisk, C2_AnEntryThatAllFollowersRefuseStillCommits) {
  const GroupId group = result_group(0);
  nodes.found(group, {A, B, C});
  for (const NodeId node : {B, C}) disk(node).set_free_bytes(kReserve + 1_MiB);
  nodes.world.run_for(1s);
  const Bytes large(6_MiB, 'x');
  propose_at_once(A, group, large.size());
  EXPECT_TRUE(nodes.await_command(A, large, group));
}

}  // namespace
}  // namespace th::replica::test
