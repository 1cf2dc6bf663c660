#include <gmock/gmock.h>

#include <ranges>

#include "cluster/testing/test_bed.h"

namespace th::cluster {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string told(TestBed& bed, std::uint32_t at) {
  std::string text;
  for (const Problem& problem : bed.problems(at)) text += problem.severity + ": " + problem.what + "\n";
  return text;
}

TEST(Diagnosis, AMovingGroupThatLacksAReplicaIsNamedAndKeepsItsNodeUnready) {
  TestBed bed;
  ASSERT_TRUE(bed.start(3, 24));
  bed.boot(4);
  ASSERT_TRUE(bed.world.run_until([&] { return !bed.catalog().moving.empty(); }));
  bed.host(4).pause();
  bed.world.run_for(3s);
  EXPECT_THAT(told(bed, 1), Not(HasSubstr("missing or behind")));

  const Catalog catalog = bed.catalog();
  const auto& [group, before] = *catalog.moving.begin();
  const NodeId leaver =
      *std::ranges::find_if(before, [&](NodeId id) { return !contains(catalog.placement[group.value], id); });
  bed.host(leaver.value).crash();
  bed.host(leaver.value).disk().wipe();
  bed.boot(leaver.value);
  bed.world.run_for(40s);
  EXPECT_THAT(told(bed, 1), HasSubstr("warning: A replica is missing or behind"));
  EXPECT_FALSE(bed.cluster(leaver.value).ready());

  bed.host(4).resume();
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(told(bed, 1), "");
}

TEST(Diagnosis, AdvisesTheSecretWhileNoNodeHasALease) {
  TestBed bed;
  ASSERT_TRUE(bed.start(3, 2));
  auto report = bed.world.await<ClusterReport>([&](auto done) { bed.cluster(1).report(done); });
  report.groups.back().hint = {};
  report.groups.back().undeclared = {NodeId(2), NodeId(3)};
  for (const bool in_touch : {true, false}) {
    for (NodeReport& node : report.nodes) node.in_touch = in_touch;
    const auto advice = testing::EndsWith(in_touch ? "declare-lost 2 3" : "declare-lost 2 3 --secret-file FILE");
    EXPECT_THAT(diagnose(bed.catalog(), report, bed.world.limits()),
                testing::Contains(testing::Field(&Problem::advice, advice)));
  }
}

TEST(Diagnosis, ADrainThatADeathHasLeftTooFewNodesIsNamedAndEndsWithANewNode) {
  TestBed bed;
  ASSERT_TRUE(bed.start(4, 8));
  bed.host(3).crash();
  ASSERT_TRUE(bed.change(1, DrainNode{NodeId(4)}));
  EXPECT_THAT(told(bed, 1), Not(HasSubstr("for the drain to end")));
  ASSERT_TRUE(bed.change(1, DeclareLost{NodeId(3)}));
  bed.world.run_for(20s);
  EXPECT_THAT(told(bed, 1), HasSubstr("for the drain to end: node 4"));
  EXPECT_TRUE(bed.write_everywhere(1, "meanwhile"));
  bed.boot(5);
  EXPECT_TRUE(bed.settle());
}

TEST(Diagnosis, ADiskIsJudgedByTheReserveOfItsOwnNode) {
  TestBed bed;
  ASSERT_TRUE(bed.start(3, 1));
  const Limits of_asked_node = bed.world.limits();
  bed.world.limits().disk_reserve_bytes += 10_GiB;
  bed.host(2).disk().set_free_bytes(of_asked_node.disk_reserve_bytes + 5_GiB);
  bed.world.run_for(3s);
  const auto report = bed.world.await<ClusterReport>([&](auto done) { bed.cluster(1).report(done); });
  EXPECT_THAT(diagnose(bed.catalog(1), report, of_asked_node),
              testing::Contains(testing::Field(&Problem::what, "Little disk is free: node 2")));
}

TEST(Diagnosis, AReplicaThatCannotApplyIsNamed) {
  TestBed bed;
  bed.gateways = {4};
  ASSERT_TRUE(bed.start(4, 6));
  bed.host(2).stall(Pool::apply);
  std::ignore = bed.write_everywhere(4, "x");
  bed.world.run_for(8s);
  const std::string text = told(bed, 4);
  EXPECT_THAT(text, HasSubstr("critical: The leader cannot commit or apply"));
  EXPECT_THAT(text, HasSubstr("warning: A replica is missing or behind"));
  bed.host(2).stall(Pool::apply, false);
  EXPECT_TRUE(bed.eventually([&] { return told(bed, 4).empty(); }));
}

TEST(Diagnosis, NoRestoreIsOfferedWhileARunningReplicaHasItsFiles) {
  TestBed bed;
  ASSERT_TRUE(bed.start(3, 1));
  bed.host(3).crash();
  bed.world.run_for(3s);
  auto report = bed.world.await<ClusterReport>([&](auto done) { bed.cluster(2).report(done); });
  const auto says = [&](std::string_view words) {
    return std::ranges::any_of(diagnose(bed.catalog(2), report, bed.world.limits()),
                               [&](const Problem& problem) { return problem.what.starts_with(words); });
  };
  GroupReport& group = report.groups.back();
  group.damaged = {NodeId(1)};
  group.sound.clear();
  group.hint.leader = NodeId(2);
  group.stalled = true;
  EXPECT_FALSE(says("No running replica"));
  EXPECT_TRUE(says("The leader cannot commit"));

  group.hint.leader = NodeId(1);
  for (const bool stalled : {true, false}) {
    group.stalled = stalled;
    EXPECT_FALSE(says("No running replica"));
    EXPECT_TRUE(says("The leader cannot read"));
  }

  group.hint = {};
  group.stalled = false;
  EXPECT_FALSE(says("No running replica"));
  EXPECT_TRUE(says("No leader"));

  group.damaged.emplace_back(2);
  EXPECT_TRUE(says("No running replica"));
}

TEST(Diagnosis, AGroupThatIsCrowdedIntoOneZoneIsNamedUntilItHasSpread) {
  TestBed bed;
  bed.zones = 3;
  bed.boot(1, 2);
  bed.boot(4);
  ASSERT_TRUE(bed.form(1, {3, 6, 3}));
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(told(bed, 1), "");
  bed.boot(3);
  ASSERT_TRUE(bed.world.run_until([&] { return bed.catalog().find(NodeId(3)) != nullptr; }));
  EXPECT_THAT(told(bed, 1), HasSubstr("warning: One zone holds more replicas than it must"));
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(told(bed, 1), "");
}

TEST(Diagnosis, ATimeThatWasAcceptedFromOneWrongClockIsNamed) {
  TestBed bed;
  ASSERT_TRUE(bed.start(3, 2));
  const std::int64_t now_us = bed.catalog().time_us;
  bed.host(1).step_wall_clock(200h);
  ASSERT_TRUE(bed.change(1, AcceptTime{now_us + Duration(100h).count()}));
  EXPECT_THAT(told(bed, 1), HasSubstr("is ahead of most clocks"));
  ASSERT_TRUE(bed.change(1, AcceptTime{now_us}));
  EXPECT_THAT(told(bed, 1), Not(HasSubstr("is ahead of most clocks")));
}

TEST(Diagnosis, AbsentNodesOfALargeClusterReturnBesideCutLinks) {
  TestBed bed;
  ASSERT_TRUE(bed.start(43, 43));
  const std::uint32_t leader = bed.leader_of(kCatalogGroup);
  // A sweep has squads of seven. These are one whole squad, and the node that is alone in the last.
  for (std::uint32_t id = 36; id <= 43; ++id) bed.host(id).crash();
  const auto are_all = [&](NodeState state) {
    return std::ranges::all_of(std::views::iota(36U, 44U),
                               [&](std::uint32_t id) { return bed.catalog(leader).find(NodeId(id))->state == state; });
  };
  ASSERT_TRUE(bed.eventually([&] { return are_all(NodeState::absent); }));
  for (std::uint32_t id = 36; id <= 43; ++id) bed.world.net().cut(NodeId(leader), NodeId(id));
  bed.boot(36, 43);
  EXPECT_TRUE(bed.eventually([&] { return are_all(NodeState::active); }, 30s));
  EXPECT_EQ(bed.leader_of(kCatalogGroup), leader);
}

TEST(Diagnosis, ACutLinkIsNamedAndEvictsNobody) {
  TestBed bed;
  bed.world.limits().replace_absent_after = 15s;
  ASSERT_TRUE(bed.start(7, 7));
  const std::uint32_t leader = bed.leader_of(kCatalogGroup);
  std::uint32_t apart = 1;
  while (contains(bed.catalog().placement[kCatalogGroup.value], NodeId(apart))) ++apart;
  bed.world.net().cut(NodeId(leader), NodeId(apart));
  bed.world.run_for(60s);
  EXPECT_EQ(bed.catalog(leader).find(NodeId(apart))->state, NodeState::active);
  EXPECT_TRUE(bed.cluster(apart).holds_lease());
  for (const std::uint32_t id : bed.running()) {
    const std::string text = told(bed, id);
    EXPECT_THAT(text, HasSubstr(fmt::format("Node {} is running, but node {} cannot connect", apart, leader))) << id;
    EXPECT_THAT(text, Not(HasSubstr("critical"))) << id;
  }
}

}  // namespace
}  // namespace th::cluster
