#include "replica/fixture_test.h"

namespace th::replica::test {
namespace {

GroupId nth(std::uint32_t ordinal) { return group_of(PartitionId(ordinal)); }

void shrink_log(Limits& limits) {
  limits.log_segment_bytes = 32_KiB;
  limits.log_keep_bytes = 256_KiB;
  limits.transfer_chunk_bytes = 16_KiB;
}

void fill(Nodes& nodes, unsigned count, GroupId group = kGroup) {
  for (unsigned which = 0; which < count; ++which) ASSERT_TRUE(nodes.write(Bytes(2000, 'x'), group));
}

std::uint64_t log_bytes(Nodes& nodes, NodeId node) {
  fake::Disk& disk = nodes.world.host(node).disk();
  std::uint64_t total = 0;
  for (const std::string& path : disk.paths("log/")) total += read_file(disk.files(), path)->size();
  return total;
}

TEST(Replicas, ALoneVoterServesAndRecovers) {
  Nodes nodes;
  nodes.found(kGroup, {A});
  ASSERT_TRUE(nodes.write("one"));
  nodes.world.host(A).power_loss();
  nodes.boot(A);
  EXPECT_TRUE(nodes.serves("one"));
}

TEST(Replicas, AProposalReachesEveryReplica) {
  Nodes nodes;
  nodes.found(kGroup, {A, B, C});
  EXPECT_EQ(nodes.propose(A, "one").value(), encode(std::size_t{1}));
  EXPECT_EQ(nodes.propose(B, "two").error().code, Code::not_leader);
  EXPECT_TRUE(nodes.await_command(B, "one"));
  EXPECT_TRUE(nodes.await_command(C, "one"));
  EXPECT_EQ(nodes[C].hint(kGroup).leader, A);
}

TEST(Replicas, IdleTrafficDoesNotGrowWithTheGroups) {
  const auto idle_bytes = [](std::uint32_t groups) {
    Nodes nodes;
    for (std::uint32_t which = 0; which < groups; ++which) nodes.found(nth(which), {A, B, C});
    nodes.world.run_for(10s);
    const std::uint64_t before = nodes.world.net().bytes_sent();
    nodes.world.run_for(10s);
    EXPECT_EQ(nodes.elections(), groups);
    return nodes.world.net().bytes_sent() - before;
  };
  EXPECT_LT(idle_bytes(200), idle_bytes(1) * 11 / 10);
}

TEST(Replicas, ProposalsOfOneTurnShareASyncAndAMessageAPeer) {
  Nodes nodes;
  for (std::uint32_t which = 0; which < 50; ++which) nodes.found(nth(which), {A, B, C});
  nodes.world.run_for(1s);
  const std::uint64_t messages = nodes.world.net().messages_sent();
  const std::uint64_t syncs = nodes.world.host(A).disk().syncs();
  unsigned acknowledged = 0;
  for (std::uint32_t which = 0; which < 50; ++which) {
    nodes[A].propose(nth(which), "x", [&](const Result<Bytes>& outcome) { acknowledged += outcome ? 1 : 0; });
  }
  ASSERT_TRUE(nodes.world.run_until([&] { return acknowledged == 50; }));
  EXPECT_EQ(nodes.world.host(A).disk().syncs() - syncs, 1);
  EXPECT_LE(nodes.world.net().messages_sent() - messages, 4 + 2);  // A heartbeat may fall in between.
}

// The simulated time from the fault until every group has committed a write on a new leader.
Duration failover(std::uint64_t seed, void (*fault)(Nodes&)) {
  constexpr std::uint32_t kGroups = 20;
  Nodes nodes(seed);
  for (std::uint32_t which = 0; which < kGroups; ++which) {
    nodes.found(nth(which), which % 2 == 0 ? std::vector{A, B, C} : std::vector{A, C, B});
  }
  nodes.world.run_for(nodes.world.random().between(1000ms, 1100ms));
  const Duration start = nodes.world.elapsed();
  fault(nodes);
  EXPECT_TRUE(nodes.world.run_until([&] {
    for (std::uint32_t which = 0; which < kGroups; ++which) {
      const NodeId leader = nodes.leader(nth(which));
      if (!leader || leader == A || !nodes[leader].status(nth(which))->caught_up) return false;
    }
    return true;
  }));
  EXPECT_EQ(nodes.elections(), 2 * kGroups);
  return nodes.world.elapsed() - start;
}

TEST(Failover, FollowsAKillAtOnce) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    EXPECT_LT(failover(seed, [](Nodes& nodes) { nodes.world.host(A).crash(); }), 30ms) << seed;
  }
}

TEST(Failover, FollowsSilenceWithin300Milliseconds) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    EXPECT_LT(failover(seed, [](Nodes& nodes) { nodes.world.host(A).pause(); }), 300ms) << seed;
    EXPECT_LT(failover(seed, [](Nodes& nodes) { nodes.world.net().isolate(A); }), 300ms) << seed;
  }
}

TEST(Failover, APausedCutOrRestartedFollowerDeposesNoOne) {
  Nodes nodes;
  nodes.found(kGroup, {A, B, C});
  nodes.world.host(B).pause();
  nodes.world.run_for(2s);
  nodes.world.host(B).resume();
  nodes.world.run_for(1s);
  nodes.world.net().isolate(B);
  nodes.world.run_for(2s);
  nodes.world.net().heal();
  nodes.world.run_for(1s);
  nodes.restart(B);
  nodes.world.run_for(1s);
  nodes.world.net().reset(A, B);
  nodes.world.run_for(1s);
  EXPECT_EQ(nodes.elections(), 1);
  EXPECT_TRUE(nodes[B].status(kGroup)->caught_up);
}

TEST(Failover, APauseOfEveryNodeBringsNoElection) {
  Nodes nodes;
  nodes.found(kGroup, {A, B, C});
  for (const NodeId node : {A, B, C}) nodes.world.host(node).pause();
  nodes.world.run_for(2s);
  for (const NodeId node : {C, B, A}) {
    nodes.world.host(node).resume();
    nodes.world.run_for(20ms);
  }
  nodes.world.run_for(2s);
  EXPECT_EQ(nodes.elections(), 1);
}

TEST(Failover, ALeaderWhoseLogIsStuckResigns) {
  for (const GroupId group : {kCatalogGroup, result_group(0), kGroup}) {
    Nodes nodes;
    nodes.found(group, {A, B, C});
    nodes.world.host(A).stall(Pool::log);
    const Duration stalled_at = nodes.world.elapsed();
    EXPECT_TRUE(nodes.write("one", group));
    // A partition's followers commit without the leader's log, so that write does not wait for the change.
    if (group == kGroup) nodes.world.run_for(stalled_at + 2200ms - nodes.world.elapsed());
    EXPECT_NE(nodes.leader(group), A);
    EXPECT_TRUE(nodes.serves("one", group));
  }
}

TEST(Failover, ALeaderWhoseDiskHangsResignsThoughNobodyWrites) {
  Nodes nodes;
  nodes.found(kGroup, {A, B, C});
  nodes.world.run_for(30s);
  ASSERT_EQ(nodes.leader(), A);
  nodes.world.host(A).stall(Pool::log);
  nodes.world.run_for(10s);
  EXPECT_EQ(nodes.leader(), B);
}

TEST(Failover, ALeaderThatCannotApplyForLackOfRoomHandsOver) {
  Nodes nodes;
  nodes.found(kGroup, {A, B, C});
  nodes.machine(A)->lacks_room = true;
  EXPECT_TRUE(nodes.write("one"));
  EXPECT_EQ(nodes.leader(), B);
}

TEST(Failover, ALeaderWithASlowDiskMakesWayUnlessAllAreSlow) {
  for (const bool all : {false, true}) {
    Nodes nodes;
    nodes.found(kGroup, {A, B, C});
    for (const NodeId node : all ? std::vector{A, B, C} : std::vector{A}) {
      nodes.world.host(node).pace = {.least_task = 400ms, .most_task = 450ms};
    }
    fill(nodes, 20);
    EXPECT_LE(nodes.elections(), 2);
    EXPECT_TRUE(all || nodes.leader() == B);
  }
}

TEST(Failover, SlowDisksStillElect) {
  Nodes nodes;
  nodes.found(kGroup, {A, B, C});
  for (const NodeId node : {B, C}) nodes.world.host(node).pace = {.least_task = 400ms, .most_task = 500ms};
  nodes.world.host(A).crash();
  EXPECT_TRUE(nodes.write("one"));
}

TEST(Leadership, IsHandedOverWithoutFailingAProposal) {
  Nodes nodes;
  nodes.found(kGroup, {A, B, C});
  std::optional<Result<Bytes>> outcome;
  nodes[A].propose(kGroup, "one", [&](Result<Bytes> given) { outcome = std::move(given); });
  nodes[A].transfer(kGroup, C);
  ASSERT_TRUE(nodes.world.run_until([&] { return nodes.leader() == C && outcome; }, 50ms));
  EXPECT_TRUE(outcome->has_value());
}

TEST(Leadership, IsNotTakenOverByANodeWhoseLogStands) {
  Nodes nodes;
  for (const GroupId group : {nth(0), nth(1)}) nodes.found(group, {A, B, C});
  nodes.world.run_for(1s);
  nodes.world.host(B).stall(Pool::log);
  ASSERT_TRUE(nodes.write("one", nth(0)));
  nodes.world.run_for(300ms);
  for (const GroupId group : {nth(0), nth(1)}) nodes[A].transfer(group, B);
  nodes.world.run_for(50ms);
  for (const GroupId group : {nth(0), nth(1)}) EXPECT_TRUE(nodes.fence(A, group).passed);
}

TEST(Leadership, PassesOnFromANewLeaderWhoseLogStands) {
  Nodes nodes;
  nodes.found(kGroup, {A, B, C});
  nodes[A].transfer(kGroup, B);
  ASSERT_TRUE(nodes.world.run_until([&] { return nodes[B].leads(kGroup); }));
  nodes.world.host(B).stall(Pool::log);
  const auto serving = [&] { return nodes.leader() && nodes[nodes.leader()].status(kGroup)->caught_up; };
  EXPECT_TRUE(nodes.world.run_until(serving, 450ms));
  EXPECT_NE(nodes.leader(), B);
}

TEST(Leadership, OfAResultGroupStaysWhenAllLogsStand) {
  Nodes nodes;
  nodes.found(result_group(0), {A, B, C});
  for (const NodeId node : {A, B, C}) nodes.world.host(node).stall(Pool::log);
  nodes[A].propose(result_group(0), "x", [](const auto&) {});
  nodes.world.run_for(1s);
  for (const NodeId node : {C, B, A}) {
    nodes.world.host(node).stall(Pool::log, false);
    nodes.world.run_for(60ms);
  }
  EXPECT_TRUE(nodes[A].leads(result_group(0)));
  EXPECT_EQ(nodes.elections(), 1);
}

TEST(Leadership, LeavesAndAvoidsAnUnwillingNode) {
  Nodes nodes;
  nodes.found(kGroup, {A, B, C});
  nodes[B].set_willing_to_lead(false);
  nodes.world.run_for(100ms);
  nodes[A].set_willing_to_lead(false);
  nodes.world.run_for(200ms);
  ASSERT_EQ(nodes.leader(), C);
  nodes[C].transfer(kGroup, B);
  nodes.world.run_for(1s);
  EXPECT_EQ(nodes.leader(), C);
  nodes.world.host(C).crash();
  EXPECT_TRUE(nodes.write("one"));
}

TEST(Members, AGroupMovesToOtherNodesAndBack) {
  Nodes nodes;
  shrink_log(nodes.world.limits());
  nodes.found(kGroup, {A, B, C});
  for (const NodeId node : {D, E}) nodes.boot(node);
  ASSERT_TRUE(nodes.write("one"));
  fill(nodes, 400);
  ASSERT_TRUE(nodes.await_voters({D, E, C}));
  nodes.world.run_for(1s);
  for (const NodeId node : {A, B}) {
    EXPECT_TRUE(nodes[node].groups().empty());
    EXPECT_TRUE(nodes.world.host(node).disk().paths("groups/").empty());
  }
  EXPECT_TRUE(nodes.await_command(D, "one"));
  ASSERT_TRUE(nodes.await_voters({A, B, C}));
  EXPECT_TRUE(nodes.await_command(A, "one"));
}

TEST(Members, AReplicaThatWasReplacedWhileAwayGoes) {
  Nodes nodes;
  nodes.found(kGroup, {A, B, C});
  nodes.boot(D);
  nodes.world.host(C).power_loss();
  ASSERT_TRUE(nodes.await_voters({A, B, D}));
  nodes.world.run_for(1s);
  nodes.boot(C);
  EXPECT_TRUE(nodes.world.run_until([&] { return nodes[C].groups().empty(); }, 2s));
}

TEST(Members, ARebootedNodeCanReplaceADeadVoter) {
  Nodes nodes;
  nodes.found(kGroup, {A, B, C});
  nodes.boot(D);
  nodes.world.run_for(1s);
  nodes.world.host(D).power_loss();
  nodes.boot(D);
  nodes.world.host(C).power_loss();
  EXPECT_TRUE(nodes.await_voters({A, B, D}));
}

TEST(Log, StaysBoundedBesideIdleAndLeaderlessGroups) {
  Nodes nodes;
  shrink_log(nodes.world.limits());
  nodes.found(kGroup, {A, B, C});
  nodes.found(nth(1), {A, B, C});
  nodes.found(nth(2), {A, D, E});
  ASSERT_TRUE(nodes.write("idle", nth(1)));
  for (const NodeId node : {D, E}) nodes.world.host(node).crash();
  ASSERT_FALSE(nodes.propose(A, Bytes(5000, 'u'), nth(2)));
  fill(nodes, 2000);
  EXPECT_LT(log_bytes(nodes, A), 1_MiB);
  nodes.restart(A);
  nodes.boot(D);
  EXPECT_TRUE(nodes.await_command(A, "idle", nth(1)));
  EXPECT_TRUE(nodes.serves(Bytes(5000, 'u'), nth(2)));
  EXPECT_TRUE(nodes.world.run_until([&] { return nodes.machine(A)->commands().size() == 2000; }));
}

TEST(Log, ALaggingFollowerIsServedFromDiskOrByASnapshot) {
  for (const auto& [missed, probe] :
       {std::pair(20U, "replica.entry_read_back"), {600U, "replica.snapshot_installed"}}) {
    Nodes nodes;
    shrink_log(nodes.world.limits());
    nodes.found(kGroup, {A, B, C});
    nodes.world.host(C).crash();
    fill(nodes, missed);
    ASSERT_TRUE(nodes.write("last"));
    const std::uint64_t before = probe_counts()[probe];
    nodes.boot(C);
    ASSERT_TRUE(nodes.await_command(C, "last"));
    EXPECT_EQ(nodes.machine(C)->commands().size(), missed + 1);
    EXPECT_GT(probe_counts()[probe], before) << probe;
  }
}

TEST(Log, RefusesWhatItCannotHold) {
  Nodes nodes;
  nodes.world.limits().unapplied_bytes = 1_MiB;
  nodes.found(kGroup, {A, B, C});
  std::map<std::string, unsigned> outcomes;
  for (unsigned which = 0; which < 100; ++which) {
    nodes[A].propose(kGroup, Bytes(64_KiB, 'x'),
                     [&](const Result<Bytes>& outcome) { ++outcomes[outcome ? "ok" : outcome.error().reason]; });
  }
  nodes.world.run_for(1s);
  EXPECT_EQ(outcomes, (std::map<std::string, unsigned>{{"ok", 4}, {"overloaded", 96}}));
  EXPECT_TRUE(nodes.propose(A, Bytes(2_MiB, 'y')));
}

}  // namespace
}  // namespace th::replica::test
