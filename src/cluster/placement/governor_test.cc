#include "cluster/testing/test_bed.h"

namespace th::cluster {
namespace {

NodeState state_of(TestBed& bed, std::uint32_t id) { return bed.catalog().find(NodeId(id))->state; }

// Writes to every partition, again and again, and counts the rounds that took longer than the deadline.
class Writer {
 public:
  Writer(TestBed& bed, std::uint32_t node, Duration deadline = 800ms) : bed_(bed), node_(node), deadline_(deadline) {
    write();
  }

  std::size_t rounds = 0;
  std::size_t late = 0;

 private:
  void write() {
    std::vector<Proposal> proposals;
    for (PartitionId id; id.value < bed_.catalog(node_).partitions; id = id.next())
      proposals.push_back({group_of(id), "w"});
    bed_.cluster(node_).proposer().submit(std::move(proposals), deadline_,
                                          [this](const std::vector<Result<Bytes>>& outcomes) {
                                            ++rounds;
                                            late += std::ranges::all_of(outcomes, &Result<Bytes>::has_value) ? 0 : 1;
                                            bed_.world.after(100ms, [this] { write(); });
                                          });
  }

  TestBed& bed_;
  std::uint32_t node_;
  Duration deadline_;
};

TEST(Governing, GrowsAndShrinksWithoutALateWrite) {
  TestBed bed;
  bed.zones = 3;
  ASSERT_TRUE(bed.start(6, 60));
  ASSERT_TRUE(bed.write_everywhere(1, "x"));
  Writer writer(bed, 6);
  bed.boot(7, 12);
  ASSERT_TRUE(bed.settle());
  for (std::uint32_t id = 1; id <= 12; ++id) EXPECT_GE(bed.led_by(id), 5);

  for (std::uint32_t id = 1; id <= 6; ++id) ASSERT_TRUE(bed.change(12, DrainNode{NodeId(id)}));
  ASSERT_TRUE(bed.settle());
  for (std::uint32_t id = 1; id <= 6; ++id) {
    EXPECT_EQ(bed.catalog(12).find(NodeId(id))->state, NodeState::removed);
    EXPECT_TRUE(bed.replicas(id).groups().empty());
  }
  EXPECT_EQ(bed.copies_of("x"), 180);
  EXPECT_GT(writer.rounds, 100);
  EXPECT_EQ(writer.late, 0);
}

TEST(Governing, NoNodeLeadsFarMoreThanItsShareWhileTheClusterIsResized) {
  TestBed bed;
  bed.zones = 3;
  ASSERT_TRUE(bed.start(12, 480));
  const auto most_led_until_settled = [&] {
    std::size_t most = 0;
    for (int i = 0; i < 150; ++i) {
      bed.world.run_for(200ms);
      std::map<std::uint32_t, std::size_t> led;
      for (std::uint32_t id = 0; id < 480; ++id) ++led[bed.leader_of(group_of(PartitionId(id)))];
      led.erase(0);
      for (const auto& [id, count] : led) most = std::max(most, count);
    }
    EXPECT_TRUE(bed.catalog().moving.empty());
    return most;
  };
  bed.boot(13, 24);
  EXPECT_LE(most_led_until_settled(), 48) << "the share is 40";
  for (std::uint32_t id = 13; id <= 24; ++id) ASSERT_TRUE(bed.change(1, DrainNode{NodeId(id)}));
  EXPECT_LE(most_led_until_settled(), 48);
}

TEST(Governing, PlannedLeadersTakeOverTogetherOnceTheLastIsWarm) {
  TestBed bed;
  bed.zones = 3;
  ASSERT_TRUE(bed.start(6, 240));
  const auto led_by_new = [&] {
    std::size_t count = 0;
    for (PartitionId id; id.value < 240; id = id.next()) count += bed.leader_of(group_of(id)) > 6 ? 1 : 0;
    return count;
  };
  const std::uint64_t notices = probe_counter("cluster.notice_to_lead");
  bed.boot(7, 12);
  ASSERT_TRUE(bed.world.run_until([&] { return probe_counter("cluster.notice_to_lead") > notices; }));
  bed.host(9).stall(Pool::storage);
  bed.world.run_for(8s);
  EXPECT_EQ(led_by_new(), 0);
  bed.host(9).stall(Pool::storage, false);
  ASSERT_TRUE(bed.world.run_until([&] { return led_by_new() > 0; }, 2s));
  bed.world.run_for(50ms);
  const std::size_t at_once = led_by_new();
  EXPECT_GT(at_once, 90);
  bed.world.run_for(3s);
  EXPECT_EQ(led_by_new(), at_once);
}

TEST(Governing, ACoordinatorKnowsThatLeadersAreChangingUntilItHasHeardOfAll) {
  TestBed bed;
  bed.gateways = {1};
  ASSERT_TRUE(bed.start(5, 120));
  bed.world.run_for(3s);
  const Router& router = bed.cluster(1).router();
  const auto astray = [&] {
    std::size_t count = 0;
    for (PartitionId id; id.value < 120; id = id.next())
      count += bed.catalog(1).prefers(group_of(id), router.leader(group_of(id))) ? 0 : 1;
    return count;
  };
  bed.boot(6, 9);
  ASSERT_TRUE(bed.world.run_until([&] { return router.leaders_are_changing(); }));
  EXPECT_GT(astray(), 0);
  ASSERT_TRUE(bed.world.run_until([&] { return !router.leaders_are_changing(); }));
  EXPECT_EQ(astray(), 0);
}

TEST(Governing, ACoordinatorDoesNotWaitLongForALeaderThatNeverTakesOver) {
  TestBed bed;
  bed.gateways = {1};
  ASSERT_TRUE(bed.start(5, 120));
  const Router& router = bed.cluster(1).router();
  const std::uint64_t notices = probe_counter("cluster.notice_to_lead");
  bed.boot(6, 9);
  ASSERT_TRUE(bed.world.run_until([&] { return probe_counter("cluster.notice_to_lead") > notices; }));
  bed.cluster(9).set_warm(false);
  ASSERT_TRUE(bed.world.run_until([&] { return router.leaders_are_changing(); }));
  bed.world.run_for(100ms);
  EXPECT_TRUE(router.leaders_are_changing());
  bed.world.run_for(200ms);
  EXPECT_FALSE(router.leaders_are_changing());
}

TEST(Governing, ANodeThatStaysAwayIsReplacedAndGetsItsShareBack) {
  TestBed bed;
  bed.world.limits().replace_absent_after = 30s;
  ASSERT_TRUE(bed.start(5, 30));
  ASSERT_TRUE(bed.write_everywhere(1, "x"));
  const std::uint32_t victim = bed.leader_of(kCatalogGroup);
  const Placement before = bed.catalog().placement;
  bed.host(victim).crash();
  bed.world.run_for(25s);
  EXPECT_EQ(state_of(bed, victim), NodeState::absent);
  EXPECT_EQ(bed.catalog().placement, before);
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(state_of(bed, victim), NodeState::dead);
  EXPECT_EQ(bed.copies_of("x"), 90);

  bed.boot(victim);
  ASSERT_TRUE(bed.settle());
  EXPECT_GE(bed.led_by(victim), 6);
  EXPECT_TRUE(bed.eventually([&] { return bed.copies_of("x") == 90; })) << bed.copies_of("x");
}

TEST(Governing, AMoveSurvivesTheDeathOfItsDestination) {
  TestBed bed;
  bed.world.limits().replace_absent_after = 15s;
  ASSERT_TRUE(bed.start(4, 40));
  bed.boot(5);
  ASSERT_TRUE(bed.world.run_until([&] { return !bed.catalog().moving.empty(); }));
  bed.host(5).power_loss();
  EXPECT_TRUE(bed.settle());
}

TEST(Governing, MovesGoOnThoughTheCatalogChangesDuringEverySweep) {
  TestBed bed;
  ASSERT_TRUE(bed.start(5, 40));
  bed.host(5).power_loss();
  ASSERT_TRUE(bed.change(1, DrainNode{NodeId(5)}));
  EXPECT_TRUE(bed.eventually([&] {
    bed.cluster(1).change(ActivateService{"s"}, [](const Result<Unheard>&) {});
    return state_of(bed, 5) == NodeState::removed;
  }));
}

TEST(Governing, ADeadNodeCanBeDrained) {
  TestBed bed;
  ASSERT_TRUE(bed.start(4, 20));
  bed.host(4).power_loss();
  ASSERT_TRUE(bed.change(1, DrainNode{NodeId(4)}));
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(state_of(bed, 4), NodeState::removed);
  EXPECT_TRUE(bed.problems(1).empty());
}

TEST(Governing, AnOldDiskDropsGroupsWhoseOtherMembersHaveLeftTheCluster) {
  TestBed bed;
  ASSERT_TRUE(bed.start(3, 12));
  const auto copy = bed.host(3).disk().copy();
  bed.boot(4, 8);
  ASSERT_TRUE(bed.settle());
  for (const std::uint32_t id : {1, 2}) ASSERT_TRUE(bed.change(3, DrainNode{NodeId(id)}));
  ASSERT_TRUE(bed.settle());
  const std::vector<GroupId> share = bed.replicas(3).groups();
  for (const std::uint32_t id : {1, 2, 3}) bed.host(id).power_loss();
  bed.host(3).disk().restore(copy);
  bed.seeds = {4, 5};
  bed.boot(3);
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(bed.replicas(3).groups(), share);
}

TEST(Governing, ANewGatewayTakesOverTheResultGroups) {
  TestBed bed;
  bed.gateways = {5};
  ASSERT_TRUE(bed.start(4, 8));
  bed.boot(5);
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(bed.led_by(5), kResultGroups);
}

TEST(Leadership, ReturnsAtOnceAndOnlyToAWarmNode) {
  TestBed bed;
  ASSERT_TRUE(bed.start(3, 300));
  const std::size_t share = bed.led_by(2);
  bed.host(2).crash();
  bed.world.run_for(2s);
  bed.boot(2);
  bed.cluster(2).set_warm(false);
  bed.world.run_for(20s);
  EXPECT_EQ(bed.led_by(2), 0);
  bed.cluster(2).set_warm(true);
  ASSERT_TRUE(bed.eventually([&] { return bed.led_by(2) > 0; }));
  bed.world.run_for(100ms);
  EXPECT_EQ(bed.led_by(2), share);
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(bed.led_by(2), share);
}

TEST(Leadership, IsBalancedAtOnceWhenAllNodesStartTogether) {
  TestBed bed;
  ASSERT_TRUE(bed.start(3, 300));
  const std::size_t share = bed.led_by(2);
  for (std::uint32_t id = 1; id <= 3; ++id) bed.host(id).crash();
  bed.boot(1);
  bed.boot(3);
  bed.world.run_for(1s);
  bed.boot(2);
  bed.world.run_for(1s);
  EXPECT_EQ(bed.led_by(2), share);
}

TEST(Leadership, ANodeThatKeepsPausingWaitsLongerEachTime) {
  TestBed bed;
  ASSERT_TRUE(bed.start(3, 12));
  std::vector<Duration> waits;
  for (int i = 0; i < 3; ++i) {
    bed.host(2).pause();
    bed.world.run_for(1s);
    bed.host(2).resume();
    const Duration resumed = bed.world.elapsed();
    bed.world.run_for(500ms);
    ASSERT_TRUE(bed.eventually([&] { return bed.led_by(2) > 0; }));
    waits.push_back(bed.world.elapsed() - resumed);
  }
  EXPECT_GE(waits[0], 5s);
  EXPECT_GE(waits[1], 10s);
  EXPECT_GE(waits[2], 20s);
}

TEST(Leadership, ASlowNodeGivesItUpUntilItIsWellAgain) {
  TestBed bed;
  ASSERT_TRUE(bed.start(5, 30));
  const fake::Pace well = bed.host(4).pace;
  bed.host(4).pace.slow_share = 1;
  bed.host(4).pace.most_slow_task = 200ms;
  ASSERT_TRUE(bed.eventually([&] { return bed.led_by(4) == 0; }, 20s));
  bed.world.run_for(60s);
  EXPECT_EQ(bed.led_by(4), 0);
  EXPECT_EQ(bed.problems(1).front().what, "Much slower than the others, and so not leading: node 4");
  bed.host(4).pace = well;
  EXPECT_TRUE(bed.settle());
}

TEST(Leadership, ANodeThatStuttersGivesItUpEvenIfItLeadsTheCatalog) {
  for (std::uint32_t id = 1; id <= 4; ++id) {
    TestBed bed;
    ASSERT_TRUE(bed.start(4, 12));
    for (int i = 0; i < 50; ++i) {
      bed.host(id).pause();
      bed.world.run_for(150ms);
      bed.host(id).resume();
      bed.world.run_for(50ms);
    }
    EXPECT_EQ(bed.led_by(id), 0) << id;
  }
}

TEST(Leadership, WaitsUntilTheBacklogIsApplied) {
  TestBed bed;
  bed.gateways = {4};
  ASSERT_TRUE(bed.start(4, 12));
  bed.host(2).crash();
  ASSERT_TRUE(bed.write_everywhere(1, "x"));
  bed.boot(2);
  bed.host(2).stall(Pool::apply);
  bed.world.run_for(10s);
  EXPECT_EQ(bed.led_by(2), 0);
  bed.host(2).stall(Pool::apply, false);
  EXPECT_TRUE(bed.settle());
}

TEST(Leadership, NodesRestartedInTurnDoNotCountAsStartedTogether) {
  TestBed bed;
  ASSERT_TRUE(bed.start(3, 30));
  for (const std::uint32_t id : {1, 2}) {
    bed.host(id).crash();
    bed.world.run_for(200ms);
    bed.boot(id);
    bed.world.run_for(1s);
  }
  for (std::uint32_t id = 0; id < 30; ++id) EXPECT_NE(bed.leader_of(group_of(PartitionId(id))), 2);
}

TEST(Leadership, ARollingRestartMakesNoWriteLate) {
  for (const Duration gap : {0ms, 500ms, 2000ms, 5000ms}) {
    TestBed bed;
    bed.gateways = {7};
    ASSERT_TRUE(bed.start(7, 120));
    Writer writer(bed, 7, 200ms);
    for (std::uint32_t id = 1; id <= 6; ++id) {
      bed.cluster(id).step_aside([&] { bed.world.after(20ms, [&] { bed.host(id).crash(); }); });
      ASSERT_TRUE(bed.world.run_until([&] { return !bed.host(id).up(); }));
      bed.world.run_for(300ms);
      bed.boot(id);
      ASSERT_TRUE(bed.eventually([&] { return bed.problems(7).empty(); }));
      bed.world.run_for(gap);
    }
    ASSERT_TRUE(bed.settle());
    EXPECT_EQ(writer.late, 0) << gap.count();
  }
}

TEST(Leadership, AGatewayThatWasStoppedIsReadyOnlyWithItsGroups) {
  TestBed bed;
  bed.gateways = {4, 5, 6};
  ASSERT_TRUE(bed.start(6, 12));
  const std::size_t led = bed.led_by(5);
  ASSERT_GT(led, 0);
  bed.cluster(5).step_aside([&] { bed.world.after(20ms, [&] { bed.host(5).crash(); }); });
  ASSERT_TRUE(bed.world.run_until([&] { return !bed.host(5).up(); }));
  bed.world.run_for(300ms);
  bed.boot(5);
  ASSERT_TRUE(bed.world.run_until([&] { return bed.cluster(5).ready(); }, 3s));
  EXPECT_EQ(bed.led_by(5), led);
}

TEST(Leadership, SteppingAsideLeavesNothingToElect) {
  TestBed bed;
  ASSERT_TRUE(bed.start(5, 100));
  bool aside = false;
  bed.cluster(3).step_aside([&] { aside = true; });
  ASSERT_TRUE(bed.world.run_until([&] { return aside; }, 500ms));
  EXPECT_EQ(bed.led_by(3), 0);
  EXPECT_FALSE(bed.cluster(3).ready());
}

}  // namespace
}  // namespace th::cluster
