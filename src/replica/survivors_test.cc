// What is left of a group after a zone, a majority or a whole history has gone.

#include <gmock/gmock.h>

#include "replica/fixture_test.h"

namespace th::replica::test {
namespace {

class Survivors : public testing::Test {
 protected:
  fake::Host& host(NodeId node) { return world.host(node); }
  GroupStatus status(NodeId node) { return nodes[node].status(kGroup).value_or(GroupStatus()); }

  void declare_lost(const std::vector<NodeId>& lost, const std::vector<NodeId>& told) {
    for (const NodeId node : told) {
      nodes[node].set_lost(nodes.members(lost));
      nodes[node].set_given_up(nodes.members(lost), {nodes.members(lost)}, {});
    }
  }

  Nodes nodes;
  fake::World& world = nodes.world;
  fake::Net& net = world.net();
};

TEST_F(Survivors, OutliveTheZoneOfAVoterAndItsSuccessor) {
  for (const NodeId leaving : {A, C}) {
    Nodes moving;
    moving.found(kGroup, {A, B, C});
    moving.boot(D);
    ASSERT_TRUE(moving.write("one"));
    const NodeId staying = leaving == A ? C : A;
    moving[A].reconfigure(kGroup, moving.members({staying, B, D}));
    ASSERT_TRUE(moving.world.run_until([&] { return moving[B].status(kGroup)->members.has_voter(moving.member(D)); }));
    for (const NodeId node : {leaving, D}) moving.world.host(node).power_loss();
    EXPECT_TRUE(moving.write("two"));
    EXPECT_TRUE(moving.serves("one"));
  }
}

TEST_F(Survivors, PassAFenceWhicheverMinorityOfManyVotersHasDied) {
  std::vector<NodeId> voters;
  for (NodeId node = A; node.value <= 12; node = node.next()) voters.push_back(node);
  nodes.found(kGroup, voters);
  for (const NodeId node : {B, C, D}) host(node).power_loss();
  EXPECT_TRUE(nodes.fence(A).passed);
}

TEST_F(Survivors, GoOnAsHalfOfTheVotersOnceTheOthersAreDeclaredLost) {
  nodes.found(kGroup, {A, B, C, D});
  net.isolate(B);
  ASSERT_TRUE(nodes.write("one"));
  for (const NodeId node : {A, D}) host(node).power_loss();
  net.heal();
  declare_lost({A}, {B, C});
  world.run_for(10s);
  ASSERT_FALSE(nodes.leader());
  declare_lost({A, D}, {B, C});
  EXPECT_TRUE(nodes.serves("one"));
  EXPECT_TRUE(nodes.write("two"));
}

TEST_F(Survivors, ElectWithAVoterWhoseOldDiskLacksTheReplica) {
  nodes.found(kGroup, {A});
  nodes.boot(B);
  world.run_for(1s);
  const auto copy = host(B).disk().copy();
  ASSERT_TRUE(nodes.await_voters({A, B}));
  ASSERT_TRUE(nodes.write("one"));
  nodes.restart(A);
  nodes.roll_back(B, copy);
  nodes[B].set_directory({.holders = [this](GroupId) { return nodes.members({A, B}); }});
  EXPECT_TRUE(nodes.serves("one"));
}

TEST_F(Survivors, ShutOutLostDisksThatReturn) {
  nodes.found(kGroup, {A, B, C});
  for (const NodeId node : {B, C}) host(node).crash();
  declare_lost({B, C}, {A});
  world.run_for(2s);
  ASSERT_TRUE(nodes.write("one"));
  for (const NodeId node : {B, C}) nodes.boot(node);
  world.run_for(5s);
  for (const NodeId node : {B, C}) {
    ASSERT_TRUE(host(node).halted());
    EXPECT_EQ(host(node).halted()->reason, kWrongFolder);
  }
  EXPECT_TRUE(nodes.serves("one"));
}

TEST_F(Survivors, DoNotGoOnPastAMemberThatTheyHear) {
  nodes.found(kGroup, {A, B, C});
  ASSERT_TRUE(nodes.write("one"));
  host(A).crash();
  ASSERT_TRUE(nodes.write("two"));
  for (const NodeId node : {B, C}) host(node).power_loss();
  nodes.boot(B);
  // It waits for a disk that it has not been told is lost, so it neither votes nor stands.
  nodes.roll_back(B, host(B).disk().copy());
  nodes.boot(A);
  declare_lost({B, C}, {A});
  world.run_for(30s);
  ASSERT_FALSE(host(B).halted());
  declare_lost({C}, {B});
  EXPECT_TRUE(nodes.serves("two"));
}

// A has slept through a move, and all whom it remembers have been lost since.
TEST_F(Survivors, DoNotGoOnIfTheGroupLivesElsewhere) {
  nodes.found(kGroup, {B, C, A});
  for (const NodeId node : {D, E}) nodes.boot(node);
  host(A).crash();
  ASSERT_TRUE(nodes.await_voters({D, E}));
  ASSERT_TRUE(nodes.write("one"));
  for (const NodeId node : {B, C}) host(node).power_loss();
  net.isolate(A);
  nodes.boot(A);
  nodes[A].set_directory({.everyone = nodes.members({A, D, E})});
  declare_lost({B, C}, {A, D, E});
  for (int look = 0; look < 100; ++look) {
    if (look == 50) net.heal();
    world.run_for(100ms);
    ASSERT_FALSE(nodes[A].leads(kGroup));
  }
  EXPECT_TRUE(nodes.serves("one"));
}

TEST_F(Survivors, DoNotGoOnIfTheCatalogPlacesTheGroupElsewhere) {
  nodes.found(kGroup, {B, C, A});
  nodes.boot(D);
  host(A).crash();
  ASSERT_TRUE(nodes.await_voters({B, C, D}));
  for (const NodeId node : {B, C, D}) host(node).power_loss();
  nodes.boot(A);
  nodes[A].set_directory({.holders = [this](GroupId) { return nodes.members({B, C, D}); }});
  declare_lost({B, C, D}, {A});
  EXPECT_FALSE(nodes.await_leader());
}

TEST_F(Survivors, AreNotDeletedUntilTheGroupIsWholeWithoutThem) {
  nodes.found(kGroup, {A, B, C});
  nodes.boot(D);
  ASSERT_TRUE(nodes.write("one"));
  host(C).crash();
  ASSERT_TRUE(nodes.await_voters({A, B, D}));
  host(D).crash();
  world.run_for(1s);
  nodes.boot(C);
  world.run_for(60s);
  EXPECT_THAT(nodes[C].groups(), testing::ElementsAre(kGroup));
  nodes.boot(D);
  EXPECT_TRUE(world.run_until([&] { return nodes[C].groups().empty(); }));
}

// D is to replace C, and hears nothing from some moment of that move on. Then the disks of A and B are lost.
TEST_F(Survivors, GoOnThoughANewcomerMissedTheEndOfItsMove) {
  for (const NodeId last_to_know : {A, D}) {
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
      Nodes moving(seed);
      moving.found(kGroup, {A, B, C});
      moving.boot(D);
      ASSERT_TRUE(moving.write("one"));
      moving[A].reconfigure(kGroup, moving.members({A, B, D}));
      ASSERT_TRUE(moving.world.run_until([&] {
        const std::optional<GroupStatus> seen = moving[last_to_know].status(kGroup);
        return seen && seen->members.has_voter(moving.member(D));
      }));
      moving.world.host(D).pause();
      moving.world.run_for(1s);
      for (const NodeId node : {A, B}) moving.world.host(node).power_loss();
      moving.restart(D);
      const std::vector<Member> lost = moving.members({A, B});
      for (const NodeId node : {C, D}) {
        moving[node].set_lost(lost);
        moving[node].set_given_up(lost, {lost}, {});
      }
      EXPECT_TRUE(moving.serves("one")) << "seed " << seed << ", paused once node " << last_to_know.value << " knew";
    }
  }
}

TEST_F(Survivors, AreNotDeletedWhileTheGroupHasTooFewVoters) {
  nodes.found(kGroup, {A, B, C});
  nodes[A].set_directory({.seats = [](GroupId) { return std::size_t{3}; }});
  ASSERT_TRUE(nodes.await_voters({A, B}));
  world.run_for(60s);
  EXPECT_THAT(nodes[C].groups(), testing::ElementsAre(kGroup));
  nodes.boot(D);
  ASSERT_TRUE(nodes.await_voters({A, B, D}));
  EXPECT_TRUE(world.run_until([&] { return nodes[C].groups().empty(); }));
}

// A's copy is from when it was the only voter, and nothing tells it of the others.
TEST_F(Survivors, AreSetAsideWithTheirFilesIfALeaderContradictsThem) {
  nodes.found(kGroup, {A});
  ASSERT_TRUE(nodes.write("one"));
  const auto copy = host(A).disk().copy();
  for (const NodeId node : {B, C}) nodes.boot(node);
  ASSERT_TRUE(nodes.await_voters({A, B, C}));
  ASSERT_TRUE(nodes.write("two"));
  for (const NodeId node : {B, C}) host(node).crash();
  nodes.roll_back(A, copy);
  ASSERT_TRUE(world.run_until([&] { return status(A).leading && status(A).caught_up; }));
  host(A).crash();
  nodes.forget_history();
  for (int election = 0; election < 3; ++election) {
    for (const NodeId node : {B, C}) nodes.restart(node);
    ASSERT_TRUE(nodes.await_leader());
  }

  world.run_for(1s);
  nodes.forget_history();
  net.isolate(A);
  nodes.boot(A);
  ASSERT_TRUE(world.run_until([&] { return status(A).leading && status(A).caught_up; }));
  net.heal();
  ASSERT_TRUE(world.run_until([&] { return status(A).set_aside; }));
  world.run_for(1s);
  const LogIndex logged = status(A).logged;
  nodes.restart(A);
  world.run_for(1s);
  nodes.forget_history();
  nodes.boot(D);
  ASSERT_TRUE(nodes.await_voters({B, C, D}));
  world.run_for(60s);
  EXPECT_TRUE(status(A).set_aside);
  EXPECT_FALSE(status(A).caught_up);
  EXPECT_EQ(status(A).logged, logged);
  EXPECT_TRUE(nodes.serves("two"));
}

}  // namespace
}  // namespace th::replica::test
