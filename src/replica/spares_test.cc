#include "replica/fixture_test.h"

namespace th::replica::test {
namespace {

// B is the first follower of A, and C is the spare.
class Spares : public testing::Test {
 protected:
  void SetUp() override {
    nodes.found(kGroup, {A, C, B});
    world.run_for(1s);
  }

  Duration time_a_write(const Bytes& command = "x") {
    const Duration start = world.elapsed();
    EXPECT_TRUE(nodes.propose(A, command));
    return world.elapsed() - start;
  }

  Nodes nodes;
  fake::World& world = nodes.world;
};

TEST_F(Spares, GetEveryEntryInFewMessagesAndSyncs) {
  const std::uint64_t syncs = world.host(C).disk().syncs();
  const std::uint64_t messages = world.net().messages_sent();
  for (int count = 0; count < 200; ++count) {
    time_a_write();
    world.run_for(4ms);
  }
  EXPECT_LT(world.host(C).disk().syncs() - syncs, 20);
  EXPECT_LT(world.net().messages_sent() - messages, 2 * 200 + 80);
  world.run_for(1s);
  EXPECT_EQ(nodes.machine(C)->commands().size(), 200);
}

TEST_F(Spares, HaveSyncedSoonAfterTheLastWrite) {
  const std::uint64_t syncs = world.host(C).disk().syncs();
  time_a_write("one");
  world.run_for(200ms);
  EXPECT_EQ(world.host(C).disk().syncs() - syncs, 1);
  world.host(C).power_loss();
  const auto paths = world.host(C).disk().paths("log/");
  EXPECT_TRUE(read_file(world.host(C).disk().files(), paths.at(0))->contains("one"));
}

TEST_F(Spares, StandInForAFollowerWhoseLogStalls) {
  world.host(B).stall(Pool::log);
  EXPECT_LT(time_a_write(), 20ms);
  EXPECT_LT(time_a_write(), 5ms);
}

TEST_F(Spares, StandInForALeaderWhoseLogStalls) {
  world.host(A).stall(Pool::log);
  EXPECT_LT(time_a_write("one"), 20ms);
  EXPECT_LT(time_a_write("two"), 5ms);
  EXPECT_TRUE(nodes.fence(A).passed);
  nodes.machine(A)->host().request_checkpoint();
  world.run_for(100ms);
  world.host(B).power_loss();
  nodes.restart(A);
  nodes.boot(B);
  EXPECT_TRUE(nodes.serves("two"));
  EXPECT_TRUE(nodes.await_command(A, "two"));
}

TEST_F(Spares, OneFollowerAloneCommitsNothing) {
  for (const NodeId node : {A, C}) world.host(node).stall(Pool::log);
  bool answered = false;
  nodes[A].propose(kGroup, "x", [&](const auto&) { answered = true; });
  world.run_for(1s);
  EXPECT_FALSE(answered);
}

TEST_F(Spares, AcknowledgeNothingThatTheyHaveNotSynced) {
  for (const NodeId node : {B, C}) world.host(node).stall(Pool::log);
  bool answered = false;
  nodes[A].propose(kGroup, "x", [&](const auto&) { answered = true; });
  world.run_for(1s);
  EXPECT_FALSE(answered);
  world.host(C).stall(Pool::log, false);
  EXPECT_TRUE(world.run_until([&] { return answered; }, 5ms));
}

TEST_F(Spares, DoNotDelayAFailover) {
  time_a_write("one");
  world.host(A).crash();
  EXPECT_TRUE(world.run_until([&] { return nodes.leader() && nodes[nodes.leader()].status(kGroup)->caught_up; }, 15ms));
  EXPECT_TRUE(nodes.serves("one"));
}

TEST_F(Spares, TakeOverWithoutWaitingForAHeartbeat) {
  time_a_write("one");
  nodes[A].transfer(kGroup, C);
  EXPECT_TRUE(world.run_until([&] { return nodes.leader() == C; }, 5ms));
  EXPECT_TRUE(nodes.serves("one"));
}

}  // namespace
}  // namespace th::replica::test
