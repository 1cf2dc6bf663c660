// Repairs and moves must end, whatever becomes of their destinations and of the catalog's leader.

#include "cluster/testing/test_bed.h"

namespace th::cluster {
namespace {

NodeState state_of(TestBed& bed, std::uint32_t id) { return bed.catalog().find(NodeId(id))->state; }

std::size_t placed_on(TestBed& bed, std::uint32_t id) {
  return std::ranges::count_if(bed.catalog().placement,
                               [id](const auto& nodes) { return contains(nodes, NodeId(id)); });
}

// Starts the nodes, and takes their power as soon as replicas are sent to them.
void lose_newcomers(TestBed& bed, std::uint32_t first, std::uint32_t last) {
  bed.boot(first, last);
  ASSERT_TRUE(bed.world.run_until([&] { return !bed.catalog().moving.empty(); }));
  for (std::uint32_t id = first; id <= last; ++id) bed.host(id).power_loss();
}

TEST(Repairs, ADeadNodeIsReplacedThoughTheCatalogKeepsChangingItsLeader) {
  TestBed bed;
  bed.world.limits().replace_absent_after = 40s;
  ASSERT_TRUE(bed.start(5, 10));
  std::uint32_t victim = 1;
  while (contains(bed.catalog().placement[kCatalogGroup.value], NodeId(victim))) ++victim;
  bed.host(victim).power_loss();
  for (int round = 0; round < 8; ++round) {
    bed.world.run_for(9s);
    const std::uint32_t leader = bed.leader_of(kCatalogGroup);
    bed.host(leader).pause();
    bed.world.run_for(1s);
    bed.host(leader).resume();
    if (round == 2) EXPECT_NE(state_of(bed, victim), NodeState::dead);
  }
  EXPECT_EQ(state_of(bed, victim), NodeState::dead);
}

void restart_often(TestBed& bed, const std::vector<std::uint32_t>& ids, int times) {
  for (int restart = 0; restart < times; ++restart) {
    for (const std::uint32_t id : ids) bed.host(id).crash();
    bed.world.run_for(1s);
    for (const std::uint32_t id : ids) bed.boot(id);
    bed.world.run_for(3s);
  }
}

TEST(Repairs, ANodeInACrashLoopIsReplacedUntilItRunsSteadily) {
  TestBed bed;
  bed.world.limits().replace_absent_after = 40s;
  ASSERT_TRUE(bed.start(5, 10));
  restart_often(bed, {5}, 8);
  EXPECT_NE(state_of(bed, 5), NodeState::dead);
  restart_often(bed, {5}, 12);
  EXPECT_EQ(state_of(bed, 5), NodeState::dead);
  EXPECT_EQ(placed_on(bed, 5), 0);
  EXPECT_TRUE(bed.eventually([&] { return placed_on(bed, 5) > 0; }));
  EXPECT_TRUE(bed.settle());
}

TEST(Repairs, ACrashLoopWithPausesIsReplacedInTimeAndNamed) {
  TestBed bed;
  ASSERT_TRUE(bed.start(5, 10));
  for (int restart = 0; restart < 7; ++restart) {
    bed.host(5).crash();
    bed.world.run_for(1min);
    bed.boot(5);
    bed.world.run_for(3s);
    if (restart == 3) EXPECT_NE(state_of(bed, 5), NodeState::dead);
  }
  EXPECT_EQ(state_of(bed, 5), NodeState::dead);
  bed.world.run_for(20s);
  const auto says = [&](std::string_view words) {
    return std::ranges::any_of(bed.problems(1), [&](const Problem& one) { return one.what.contains(words); });
  };
  EXPECT_TRUE(says("Restarting again and again: node 5"));
  EXPECT_FALSE(says("out of touch"));
}

TEST(Repairs, AStepOfItsClockDoesNotMakeAFewRestartsACrashLoop) {
  TestBed bed;
  ASSERT_TRUE(bed.start(5, 10));
  restart_often(bed, {5}, 3);
  bed.host(5).step_wall_clock(1h);
  restart_often(bed, {5}, 2);
  EXPECT_EQ(state_of(bed, 5), NodeState::active);
}

TEST(Repairs, NoNodeIsReplacedWhileAllAreInACrashLoop) {
  TestBed bed;
  bed.world.limits().replace_absent_after = 40s;
  ASSERT_TRUE(bed.start(4, 4));
  restart_often(bed, bed.running(), 20);
  for (const std::uint32_t id : bed.running()) EXPECT_EQ(state_of(bed, id), NodeState::active);
}

TEST(Repairs, SteadyGatewaysGetNoDataNodeReplaced) {
  TestBed bed;
  bed.gateways = {4, 5, 6, 7};
  bed.world.limits().replace_absent_after = 40s;
  ASSERT_TRUE(bed.start(7, 4));
  restart_often(bed, {1, 2, 3}, 20);
  bed.world.run_for(3s);
  for (const std::uint32_t id : bed.running()) EXPECT_EQ(state_of(bed, id), NodeState::active);
}

TEST(Repairs, WaitForRoomInTheOnlyZoneThatMayTakeThem) {
  TestBed bed;
  bed.zones = 3;
  bed.world.limits().replace_absent_after = 15s;
  ASSERT_TRUE(bed.start(6, 12));
  bed.host(3).disk().set_free_bytes(bed.world.limits().disk_reserve_bytes / 2);
  bed.world.run_for(5s);
  bed.host(6).power_loss();
  bed.world.run_for(60s);
  EXPECT_GT(placed_on(bed, 6), 0);
  EXPECT_TRUE(std::ranges::any_of(bed.problems(1), [](const Problem& one) { return one.what.contains("disk"); }));
  bed.host(3).disk().set_free_bytes(std::nullopt);
  EXPECT_TRUE(bed.eventually([&] { return placed_on(bed, 6) == 0; }));
  EXPECT_TRUE(bed.settle());
}

TEST(Repairs, ANewcomerThatDiedCanBeDrained) {
  TestBed bed;
  ASSERT_TRUE(bed.start(3, 24));
  lose_newcomers(bed, 4, 4);
  ASSERT_TRUE(bed.change(1, DrainNode{NodeId(4)}));
  EXPECT_TRUE(bed.eventually([&] { return state_of(bed, 4) == NodeState::removed; }, 30s));
  EXPECT_TRUE(bed.settle());
}

TEST(Repairs, ADrainEndsBesideAnyCutLink) {
  for (std::uint32_t one = 1; one <= 4; ++one) {
    for (std::uint32_t other = one + 1; other <= 5; ++other) {
      TestBed bed;
      ASSERT_TRUE(bed.start(5, 40));
      bed.world.net().cut(NodeId(one), NodeId(other));
      ASSERT_TRUE(bed.change(one, DrainNode{NodeId(2)}));
      EXPECT_TRUE(bed.eventually([&] { return state_of(bed, 2) == NodeState::removed; })) << one << " and " << other;
    }
  }
}

TEST(Repairs, ADrainEndsBesideTwoCutLinks) {
  TestBed bed;
  ASSERT_TRUE(bed.start(5, 40));
  bed.world.net().cut(NodeId(2), NodeId(4));
  bed.world.net().cut(NodeId(1), NodeId(5));
  ASSERT_TRUE(bed.change(3, DrainNode{NodeId(5)}));
  EXPECT_TRUE(bed.eventually([&] { return state_of(bed, 5) == NodeState::removed; }));
}

TEST(Repairs, ADeadNodeIsReplacedByOneThatALeaderCannotReach) {
  TestBed bed;
  bed.world.limits().replace_absent_after = 15s;
  ASSERT_TRUE(bed.start(3, 24));
  const std::uint32_t apart = bed.leader_of(kCatalogGroup) % 3 + 1;
  const std::uint32_t dead = apart % 3 + 1;
  bed.host(dead).power_loss();
  bed.world.net().cut(NodeId(apart), NodeId(4));
  bed.boot(4);
  EXPECT_TRUE(bed.eventually([&] { return placed_on(bed, dead) == 0 && bed.catalog().moving.empty(); }));
  EXPECT_TRUE(std::ranges::any_of(bed.problems(apart),
                                  [](const Problem& problem) { return problem.what.contains("cannot connect"); }));
}

TEST(Repairs, APreferredLeaderThatReachesNoMajorityLeavesItsGroupsInService) {
  TestBed bed;
  ASSERT_TRUE(bed.start(5, 10, 5));
  for (const std::uint32_t id : {4U, 5U}) bed.host(id).crash();
  bed.world.net().cut(NodeId(1), NodeId(2));
  bed.world.run_for(60s);
  std::size_t served = 0;
  for (int look = 0; look < 200; ++look, bed.world.run_for(300ms))
    served += bed.led_by(3) == bed.replicas(3).groups().size() ? 1 : 0;
  EXPECT_GT(served, 180);
}

TEST(Repairs, MovesAreTakenBackWhenSeveralDestinationsDie) {
  TestBed bed;
  bed.world.limits().replace_absent_after = 15s;
  ASSERT_TRUE(bed.start(3, 24));
  lose_newcomers(bed, 4, 9);
  EXPECT_TRUE(bed.settle());
}

TEST(Repairs, GoToNodesThatHaveRoom) {
  TestBed bed;
  bed.world.limits().replace_absent_after = 15s;
  ASSERT_TRUE(bed.start(6, 36));
  bed.host(5).disk().set_free_bytes(bed.world.limits().disk_reserve_bytes / 2);
  bed.world.run_for(2s);
  const std::size_t share = placed_on(bed, 5);
  bed.host(6).power_loss();
  ASSERT_TRUE(bed.eventually([&] { return placed_on(bed, 6) == 0 && bed.catalog().moving.empty(); }));
  for (PartitionId id; id.value < 36; id = id.next()) {
    const std::uint32_t leader = bed.leader_of(group_of(id));
    EXPECT_EQ(bed.replicas(leader).status(group_of(id))->members.voters.size(), 3);
  }
  EXPECT_LE(placed_on(bed, 5), share + 1 + kResultGroups);
}

TEST(Repairs, AMoveToANodeThatFillsUpIsTakenBack) {
  TestBed bed;
  ASSERT_TRUE(bed.start(3, 48));
  ASSERT_TRUE(bed.write_everywhere(1, "x"));
  bed.boot(4);
  ASSERT_TRUE(bed.world.run_until([&] { return bed.catalog().find(NodeId(4)) != nullptr; }));
  bed.host(4).disk().set_free_bytes(bed.world.limits().disk_reserve_bytes / 16);
  bed.world.run_for(30s);
  EXPECT_TRUE(bed.catalog().moving.empty());

  bed.host(4).disk().set_free_bytes(std::nullopt);
  ASSERT_TRUE(bed.eventually([&] { return placed_on(bed, 4) >= 36; }));
  EXPECT_TRUE(bed.settle());
}

TEST(Repairs, GatewaysInTwoZonesLeaveNoZoneAResultGroupsMajority) {
  TestBed bed;
  bed.zones = 3;
  bed.gateways = {4, 5, 7};
  ASSERT_TRUE(bed.start(7, 6));
  for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal) {
    const std::vector<NodeId>& nodes = bed.catalog().placement[result_group(ordinal).value];
    std::set<std::uint32_t> zones;
    for (const NodeId node : nodes) zones.insert(node.value % 3);
    EXPECT_EQ(zones.size(), 3);
    EXPECT_TRUE(contains(bed.gateways, nodes.front().value));
  }
}

}  // namespace
}  // namespace th::cluster
