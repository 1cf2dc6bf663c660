#include "base/check.h"
#include "cluster/routing/succession.h"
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

  std::vector<Term> terms() {
    std::vector<Term> all;
    for (GroupId group; group.value < bed.group_count(); group = group.next())
      all.push_back(bed.node(bed.leader(group))->replicas().hint(group).term);
    return all;
  }

  void stop_for(NodeId node, Duration time) {
    bed.host(node).pause();
    world.run_for(time);
    bed.host(node).resume();
  }

  // Fifty calls a second.
  void call_for(Duration time) {
    for (const Duration end = world.elapsed() + time; world.elapsed() < end; world.run_for(20ms))
      send(stage.callers.prepare({}));
  }
};

TEST_P(Failover, WhereNodesHaveStalledBeforeStallsOf300MsChangeNoLeaderAndCostNoCall) {
  const std::vector<Term> before = terms();
  for (const NodeId node : {kGateway, bed.leader(kGroup)}) stop_for(node, 150ms);
  world.run_for(1s);
  for (int count = 0; count < 20; ++count) {
    const Expected call = send(stage.callers.prepare({}), kGateway, 800ms);
    stop_for(bed.nodes()[bed.random().below(kShape.nodes)], bed.random().between(100ms, 295ms));
    EXPECT_THAT(await(call), HasStatus(200));
    world.run_for(1s);
  }
  EXPECT_EQ(terms(), before);
}

TEST_P(Failover, WhereNodesStallAPauseStillCostsLessThanTheDeadline) {
  for (const NodeId node : bed.nodes()) stop_for(node, 200ms);
  expect_calls_on_time([&](NodeId node) { bed.host(node).pause(); }, [&](NodeId node) { bed.host(node).resume(); });
}

TEST_P(Failover, AHostThatStuttersHandsOverWithinASecond) {
  const NodeId host = bed.leader(kGroup);
  for (int count = 0; count < 6; ++count) {
    stop_for(host, 120ms);
    world.run_for(30ms);
  }
  for (const GroupId group : bed.node(host)->replicas().groups()) EXPECT_NE(bed.leader(group), host);
}

TEST_P(Failover, OrdersLeaveAHostThatHasStoppedAndThenHandedOver) {
  for (const unsigned relay_from_hosts : {48, 3}) {
    world.limits().relay_from_hosts = relay_from_hosts;
    write();
    const NodeId host = bed.leader(kGroup);
    bed.host(host).stall(Pool::scan);
    const Expected call = send(stage.callers.prepare({}), kGateway, 800ms);
    stop_for(host, 160ms);
    world.run_for(30ms);
    bed.node(host)->cluster().set_warm(false);
    EXPECT_THAT(await(call), HasStatus(200));
    bed.host(host).stall(Pool::scan, false);
    bed.node(host)->cluster().set_warm(true);
    world.run_for(3s);
  }
}

TEST_P(Failover, NodesThatAllStutterKeepTheirLeaders) {
  const std::vector<Term> before = terms();
  const auto stutter = [&](NodeId node, Duration at) {
    world.after(at, [this, node] { bed.host(node).pause(); });
    world.after(at + 120ms, [this, node] { bed.host(node).resume(); });
  };
  for (const NodeId node : bed.nodes()) {
    const Duration phase = bed.random().between(0ms, 150ms);
    for (int count = 0; count < 60; ++count) stutter(node, phase + count * 150ms);
  }
  world.run_for(15s);
  EXPECT_EQ(terms(), before);
}

TEST_P(Failover, NodesThatAreAllLateStopElecting) {
  std::size_t turn = 0;
  const auto starve_for = [&](Duration time) {
    for (const Duration end = world.elapsed() + time; world.elapsed() < end; world.run_for(20ms))
      stop_for(bed.nodes()[turn++ % kShape.nodes], bed.random().between(400ms, 600ms));
    world.run_for(500ms);
  };
  starve_for(20s);
  const std::vector<Term> before = terms();
  starve_for(15s);
  EXPECT_EQ(terms(), before);
}

TEST_P(Failover, AFollowerThatWinsByItsLongerLogPassesOnToTheSuccessorUnseen) {
  const NodeId host = bed.leader(kGroup);
  const NodeId successor = cluster::plan_successors(*bed.node(host)->cluster().catalog())[kGroup.value];
  world.run_for(2s);
  const Term term = bed.node(host)->replicas().hint(kGroup).term;
  net.cut(host, successor);
  write();
  net.heal();
  bed.host(host).crash();
  hold("news of the first", [&](const fake::Packet& packet) {
    if (!is<cluster::Leaders>(packet)) return false;
    return std::ranges::any_of(read<cluster::Leaders>(packet)->hints, [&](const auto& news) {
      return news.first == kGroup && news.second.term == term.next();
    });
  });
  ASSERT_TRUE(world.run_until([&] { return bed.leader(kGroup) == successor; }, 100ms));
  EXPECT_TRUE(net.held().empty());
  EXPECT_EQ(bed.node(successor)->replicas().hint(kGroup).term.value, term.value + 2);
  EXPECT_THAT(call({}, 800ms), HasStatus(200));
}

TEST_P(Failover, UnderWritesThePlannedSuccessorTakesOver) {
  const NodeId host = bed.leader(kGroup);
  const NodeId successor = cluster::plan_successors(*bed.node(host)->cluster().catalog())[kGroup.value];
  call_for(2s);
  write();
  bed.host(host).crash();
  EXPECT_THAT(call({}, 800ms), HasStatus(200));
  EXPECT_EQ(bed.leader(kGroup), successor);
}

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

TEST_P(Failover, ALogThatStandsCostsLessThanTheDeadline) {
  expect_calls_on_time([&](NodeId node) { bed.host(node).stall(Pool::log); },
                       [&](NodeId node) { bed.host(node).stall(Pool::log, false); });
}

TEST_P(Failover, ANodeThatWasCutOffLeadsAgainOnlyOnceItHasBeenBackForAWhile) {
  lift("reclaim");
  const Duration steady_after = world.limits().steady_after;
  world.run_for(2 * steady_after);
  const NodeId node = bed.leader(kGroup);
  net.isolate(node);
  world.run_for(steady_after + 1s);
  net.heal();
  const auto leads_again = [&] { return bed.leader(kGroup) == node; };
  EXPECT_FALSE(world.run_until(leads_again, steady_after - 500ms));
  EXPECT_TRUE(world.run_until(leads_again, 3s));
}

TEST_P(Failover, ANodeWaitsLongerToLeadAgainOnlyIfItHasLatelyFailedBefore) {
  lift("reclaim");
  const Duration steady_after = world.limits().steady_after;
  world.run_for(2 * steady_after);
  const NodeId node = bed.leader(kGroup);
  const auto leads_again = [&] { return bed.leader(kGroup) == node; };
  const auto leads_soon_after_a_pause = [&] {
    bed.host(node).pause();
    world.run_for(2s);
    bed.host(node).resume();
    world.run_for(1s);
    return world.run_until(leads_again, steady_after + 2s);
  };
  EXPECT_TRUE(leads_soon_after_a_pause());
  world.run_for(9 * steady_after);
  EXPECT_TRUE(leads_soon_after_a_pause());
  EXPECT_FALSE(leads_soon_after_a_pause());
  EXPECT_TRUE(world.run_until(leads_again, steady_after));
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
  ASSERT_TRUE(world.await<Result<Unheard>>([&](auto done) { bed.node(via)->cluster().change(DrainNode{node}, done); }));
  ASSERT_TRUE(
      world.run_until([&] { return bed.node(via)->cluster().catalog()->find(node)->state == NodeState::removed; }));
  bed.retire(node);
  for (const NodeId other : bed.nodes()) bed.host(other).power_loss();
  for (const NodeId other : bed.nodes()) restart(other);
  EXPECT_TRUE(bed.run_until_healthy(30s)) << bed.ailment().value_or("");
}

// Moves a group by hand, which the catalog's placement would undo only at the next change of leader.
class Move : public Script {
 protected:
  Member member(NodeId node) { return bed.node(node)->replicas().self(); }

  NodeId outsider() {
    NodeId node(kShape.nodes);
    while (std::ranges::count(voters, node) > 0) node = NodeId(node.value - 1);
    return node;
  }

  Membership members_at(NodeId node) { return bed.node(node)->replicas().status(kGroup).value().members; }

  void SetUp() override {
    Script::SetUp();
    world.run_for(2s);
    voters = bed.voters(kGroup);
  }

  std::vector<NodeId> voters;
};

TEST_P(Move, AVoterThatIsOnlySilentStaysUntilItsSuccessorVotes) {
  const Member successor = member(outsider());
  net.isolate(voters[2]);
  world.run_for(1s);
  bed.node(voters[0])->replicas().reconfigure(kGroup, {member(voters[0]), member(voters[1]), successor});
  EXPECT_TRUE(world.run_until([&] {
    const Membership now = members_at(voters[0]);
    return now.voters.size() < kShape.replicas || now.has_voter(successor);
  }));
  EXPECT_EQ(members_at(voters[0]).voters.size(), kShape.replicas + 1);
}

TEST_P(Move, AReplicaInDoubtLearnsOfNewVotersFromOneThatCalls) {
  const NodeId successor = outsider();
  const std::vector<Member> wanted{member(voters[0]), member(voters[1]), member(successor)};
  const Member leader = wanted[0];
  bed.host(voters[1]).power_loss();
  bed.node(voters[0])->replicas().reconfigure(kGroup, {wanted[0], wanted[1], wanted[2], member(voters[2])});
  ASSERT_TRUE(world.run_until([&] { return members_at(voters[0]).has_voter(wanted[2]); }));
  world.run_for(200ms);
  bed.node(voters[0])->replicas().reconfigure(kGroup, wanted);
  world.run_for(200ms);
  ASSERT_EQ(members_at(successor).voters, wanted);
  bed.retire(voters[0]);
  bed.retire(voters[2]);
  restart(voters[1]);
  const auto led = [&] {
    bed.node(voters[1])->replicas().set_lost({leader});
    bed.node(voters[1])->replicas().set_directory({});  // The catalog was not told of this move, and is no help.
    return static_cast<bool>(bed.leader(kGroup));
  };
  EXPECT_TRUE(world.run_until(led, 10s));
}

TEST_P(Move, ANewLeaderWithAnOldCatalogDoesNotUndoAMove) {
  const std::vector<NodeId> informed = bed.voters(kCatalogGroup);
  GroupId group = kGroup;
  while (std::ranges::count(informed, bed.voters(group).at(1)) > 0) group = group.next();
  const NodeId behind = bed.voters(group)[1];
  const NodeId leaving = bed.voters(group)[2];
  const Member gone = member(leaving);
  const auto listed = [&] { return bed.node(behind)->replicas().status(group).value().members.has(gone); };
  Cluster& cluster = bed.node(informed[0])->cluster();
  ASSERT_TRUE(world.await<Result<Unheard>>([&](auto done) { cluster.change(DrainNode{leaving}, done); }));
  ASSERT_TRUE(world.run_until([&] { return cluster.catalog()->moving.contains(group); }));
  drop("news", [behind](const fake::Packet& it) { return is<cluster::FetchCatalog>(it) && it.from == behind; });
  ASSERT_TRUE(world.run_until([&] { return !listed(); }));
  move_leader(group, behind);
  EXPECT_FALSE(world.run_until(listed, 3s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Move, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Seeds, Failover, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Seeds, Repair, kScriptSeeds);

}  // namespace
}  // namespace th::sim
