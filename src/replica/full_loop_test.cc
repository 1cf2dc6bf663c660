#include <gmock/gmock.h>

#include "replica/fixture_test.h"

namespace th::replica::test {
namespace {

constexpr GroupId kResults = result_group(0);

class AFullLoop : public testing::Test {
 protected:
  void found(GroupId group) {
    nodes.level = this_release().newest;
    for (const NodeId node : {A, B, C}) world.host(node).pace = {.cores = 1, .loop_task = 100us};
    nodes.found(group, {A, B, C});
    world.run_for(2s);
  }

  // With 8.5 ms of tasks in every 10, which no peer takes for a stall.
  void fill(const std::vector<NodeId>& full, Duration time) {
    for (const Duration end = world.elapsed() + time; world.elapsed() < end; world.run_for(10ms)) {
      for (const NodeId node : full) {
        for (int task = 0; task < 85; ++task) nodes.loop(node).post([] {});
      }
    }
  }

  Nodes nodes;
  fake::World& world = nodes.world;
};

TEST_F(AFullLoop, MakesAGatewayHandOverWithinASecond) {
  found(kResults);
  fill({A}, 1s);
  EXPECT_THAT(nodes.leader(kResults), testing::AnyOf(B, C));
}

TEST_F(AFullLoop, MovesNothingIfAPeerIsFullToo) {
  found(kResults);
  fill({A, B}, 3s);
  EXPECT_EQ(nodes.elections(), 1);
}

TEST_F(AFullLoop, NorOnAHost) {
  found(kGroup);
  fill({A}, 3s);
  EXPECT_EQ(nodes.elections(), 1);
}

}  // namespace
}  // namespace th::replica::test
