#include "sim/test_script.h"

namespace th::sim {
namespace {

class Failover : public Script {
 protected:
  // Hits each node in turn while a call is under way. That call and the next must meet the default deadline.
  void expect_calls_on_time(const std::function<void(NodeId)>& hit, const std::function<void(NodeId)>& mend) {
    lift("reclaim");
    for (const NodeId victim : bed.nodes()) {
      SCOPED_TRACE(victim.value);
      const NodeId via(victim.value % kShape.nodes + 1);
      const Expected running = send(stage.callers.prepare({.k = 2}), via, 800ms);
      world.run_for(bed.random().between(0ms, 5ms));
      hit(victim);
      const Expected next = send(stage.callers.prepare({}), via, 800ms);
      EXPECT_THAT(await(running), HasStatus(200));
      EXPECT_THAT(await(next), HasStatus(200));
      world.run_for(3s);
      mend(victim);
      world.run_for(1s);
      EXPECT_THAT(await(send(stage.callers.prepare({}), victim, 800ms)), HasStatus(200));
      world.run_for(8s);
    }
  }
};

TEST_P(Failover, ACrashCostsLessThanTheDeadline) {
  expect_calls_on_time([&](NodeId node) { bed.host(node).crash(); }, [&](NodeId node) { restart(node); });
}

TEST_P(Failover, APowerLossCostsLessThanTheDeadline) {
  expect_calls_on_time([&](NodeId node) { bed.host(node).power_loss(); }, [&](NodeId node) { restart(node); });
}

TEST_P(Failover, APauseCostsLessThanTheDeadline) {
  expect_calls_on_time([&](NodeId node) { bed.host(node).pause(); }, [&](NodeId node) { bed.host(node).resume(); });
}

TEST_P(Failover, ACutCostsLessThanTheDeadline) {
  expect_calls_on_time([&](NodeId node) { net.isolate(node); }, [&](NodeId /*node*/) { net.heal(); });
}

using Repair = Script;

TEST_P(Repair, LosingTheDiskOfOneNodeAgainAndAgainLeavesEveryGroupAMajority) {
  const NodeId node = bed.voters(kGroup)[1];
  for (int round = 0; round < 30; ++round) {
    bed.host(node).crash();
    bed.host(node).disk().wipe();
    restart(node);
    const Member self = bed.node(node)->replicas().self();
    world.run_until(
        [&] {
          const NodeId leader = bed.leader(kGroup);
          return leader &&
                 std::ranges::count(bed.node(leader)->replicas().status(kGroup).value().members.voters, self) > 0;
        },
        3s);
  }
  EXPECT_TRUE(bed.run_until_healthy(60s)) << bed.ailment().value_or("");
}

TEST_P(Repair, AClusterBootsWithoutANodeThatWasDrained) {
  const NodeId node = bed.voters(result_group(0))[1];
  const NodeId via(kShape.nodes);
  ASSERT_TRUE(world.await<Result<>>([&](auto done) { bed.node(via)->cluster().change(DrainNode{node}, done); }));
  ASSERT_TRUE(
      world.run_until([&] { return bed.node(via)->cluster().catalog()->find(node)->state == NodeState::removed; }));
  bed.retire(node);
  for (const NodeId other : bed.nodes()) bed.host(other).power_loss();
  for (const NodeId other : bed.nodes()) restart(other);
  EXPECT_TRUE(bed.run_until_healthy(30s)) << bed.ailment().value_or("");
}

INSTANTIATE_TEST_SUITE_P(Seeds, Failover, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Seeds, Repair, kScriptSeeds);

}  // namespace
}  // namespace th::sim
