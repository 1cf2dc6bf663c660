#include "base/limits.h"
#include "cluster/testing/test_bed.h"

namespace th::cluster {
namespace {

class Rewarming : public testing::Test {
 protected:
  static constexpr GroupId kGroup = group_of(PartitionId(0));

  // Calls have read the group on its leader, and then all nodes crash.
  void SetUp() override {
    ASSERT_TRUE(bed.start(3, 6));
    leader = bed.leader_of(kGroup);
    heat() = "much";
    bed.world.run_for(6s);
    for (const std::uint32_t id : {1, 2, 3}) bed.host(id).crash();
  }

  Bytes& heat() { return dynamic_cast<EchoMachine&>(*bed.replicas(leader).machine(kGroup)).hot; }
  bool becomes_ready() {
    return bed.world.run_until([&] { return bed.cluster(leader).ready(); });
  }

  TestBed bed;
  std::uint32_t leader = 0;
};

TEST_F(Rewarming, ANodeIsReadyOnlyOnceItHasReadWhatCallsReadBefore) {
  bed.host(leader).pace.least_task = bed.host(leader).pace.most_task = 20ms;
  bed.boot(1, 3);
  ASSERT_TRUE(becomes_ready());
  EXPECT_EQ(heat(), "much");
}

TEST_F(Rewarming, WarmingThatNeverEndsDelaysReadinessByOnePatience) {
  bed.boot(1, 3);
  bed.cluster(leader).on_warmth([](PartitionId) { return false; });
  bed.cluster(leader).on_coming_partitions([](std::span<const PartitionId>) { return true; });
  const auto is_ready = [&] { return bed.cluster(leader).ready(); };
  EXPECT_FALSE(bed.world.run_until(is_ready, Limits().sums_patience - 1s));
  EXPECT_TRUE(bed.world.run_until(is_ready, 10s));
}

TEST_F(Rewarming, ADamagedFileMeansOnlyAColdStart) {
  bed.host(leader).disk().flip_bit("cluster/heat", 20);
  bed.boot(1, 3);
  ASSERT_TRUE(becomes_ready());
  EXPECT_NE(heat(), "much");
  EXPECT_TRUE(bed.write_everywhere(leader, "x"));
}

}  // namespace
}  // namespace th::cluster
