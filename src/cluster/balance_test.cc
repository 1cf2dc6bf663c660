#include "cluster/testing/test_bed.h"

namespace th::cluster {
namespace {

// Stands in for calls: it books work to the meter of each partition's leader. The first partition is hot.
class Balance : public testing::Test {
 protected:
  static constexpr std::uint32_t kNodes = 12;
  static constexpr std::uint32_t kPartitions = 48;
  static constexpr GroupId kHot = group_of(PartitionId(0));

  void SetUp() override {
    bed.zones = 3;
    ASSERT_TRUE(bed.start(kNodes, kPartitions));
    work();
  }

  std::size_t partitions_led_by(std::uint32_t node) {
    std::size_t count = 0;
    for (PartitionId id; id.value < kPartitions; id = id.next()) count += bed.leader_of(group_of(id)) == node ? 1 : 0;
    return count;
  }

  std::vector<Term> terms() {
    std::vector<Term> all;
    for (GroupId group; group.value < bed.catalog().placement.size(); group = group.next()) {
      all.push_back(bed.replicas(bed.leader_of(group)).hint(group).term);
    }
    return all;
  }

  TestBed bed;
  std::uint64_t hotness = 8;
  std::uint32_t slow_machine = 0;
  bool is_steady = true;

 private:
  void work() {
    for (PartitionId id; id.value < kPartitions; id = id.next()) {
      const std::uint32_t leader = bed.leader_of(group_of(id));
      if (leader == 0) continue;
      const std::uint64_t rows = group_of(id) == kHot ? 1000 * hotness : 1000;
      const Duration took(15 * rows * (leader == slow_machine ? 3 : 1));
      bed.cluster(leader).meter().record(id, rows, took.count(), is_steady);
    }
    bed.world.after(200ms, [this] { work(); });
  }
};

TEST_F(Balance, AFirstMoveIsDroppedIfItsLeadersStayCold) {
  bool was_announced = false;
  for (std::uint32_t id = 1; id <= kNodes; ++id) {
    bed.cluster(id).on_coming_partitions([&](std::span<const PartitionId> partitions) {
      was_announced |= !partitions.empty();
      return !partitions.empty();
    });
  }
  const auto before = bed.catalog().placement;
  bed.world.run_for(2 * bed.world.limits().sums_patience);
  EXPECT_TRUE(was_announced);
  EXPECT_EQ(bed.catalog().placement, before);
}

TEST_F(Balance, TheHotPartitionsHostSoonLeadsNothingElseAndThenNoLeaderChanges) {
  bed.world.run_for(25s);
  EXPECT_EQ(partitions_led_by(bed.leader_of(kHot)), 1);
  const std::vector<Term> before = terms();
  bed.world.run_for(11min);
  EXPECT_EQ(terms(), before);
}

TEST_F(Balance, ASlowMachineLeadsLess) {
  hotness = 1;
  slow_machine = 7;
  bed.world.run_for(25s);
  EXPECT_EQ(partitions_led_by(slow_machine), 1);
}

TEST_F(Balance, LearnsNothingFromExpensiveOrFailedCalls) {
  is_steady = false;
  slow_machine = 7;
  const auto before = bed.catalog().placement;
  bed.world.run_for(1min);
  EXPECT_EQ(bed.catalog().placement, before);
  EXPECT_GT(bed.cluster(bed.leader_of(kHot)).meter().run_us(PartitionId(0)), 0);
}

TEST_F(Balance, SurvivesTheLossOfTheNodeThatMadeIt) {
  const std::uint32_t governor = bed.leader_of(kCatalogGroup);
  ASSERT_TRUE(bed.world.run_until([&, version = bed.catalog().version] { return bed.catalog().version > version; }));
  bed.host(governor).power_loss();
  bed.world.run_for(3s);
  bed.boot(governor);
  bed.world.run_for(60s);
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(partitions_led_by(bed.leader_of(kHot)), 1);
}

TEST_F(Balance, IsKeptThroughAResize) {
  bed.world.run_for(25s);
  for (const std::uint32_t id : {4, 5, 6}) ASSERT_TRUE(bed.change(1, DrainNode{NodeId(id)}));
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(bed.catalog().find(NodeId(5))->state, NodeState::removed);
  EXPECT_EQ(partitions_led_by(bed.leader_of(kHot)), 1);
}

}  // namespace
}  // namespace th::cluster
