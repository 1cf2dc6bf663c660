#include "replica/fixture_test.h"

namespace th::replica::test {
namespace {

// A leads, and gets a write for its next heartbeat every 10 ms.
class HalfPace : public testing::Test {
 protected:
  void SetUp() override {
    nodes.level = this_release().newest;
    nodes.found(kGroup, {A, B, C});
    world.run_for(1s);
  }

  void stall(NodeId node, Duration length) {
    world.host(node).pause();
    world.run_for(length);
    world.host(node).resume();
  }

  void write_for(Duration time, Duration gap = 10ms) {
    for (const Duration end = world.elapsed() + time; world.elapsed() < end; world.run_for(gap)) {
      nodes[A].at_next_heartbeat([this] {
        nodes[A].propose(kGroup, "x", [this](const Result<Bytes>& outcome) { confirmed += outcome ? 1 : 0; });
      });
    }
  }

  Duration time_failover() {
    const Duration start = world.elapsed();
    world.host(A).pause();
    EXPECT_TRUE(world.run_until([this] { return nodes[B].leads(kGroup) || nodes[C].leads(kGroup); }));
    return world.elapsed() - start;
  }

  Nodes nodes;
  fake::World& world = nodes.world;
  int confirmed = 0;
};

TEST_F(HalfPace, HalvesALeadersMessagesAndSyncsOnceItsFollowersArePatient) {
  stall(A, 150ms);
  write_for(1s);
  const std::uint64_t syncs = world.host(A).disk().syncs();
  int sent = 0;
  world.net().intercept([&](const fake::Packet& packet) {
    sent += packet.from == A ? 1 : 0;
    return fake::Verdict::deliver;
  });
  write_for(2s);
  world.net().intercept(nullptr);
  EXPECT_LE(sent, 2 * 21);
  EXPECT_LE(world.host(A).disk().syncs() - syncs, 21);
  world.run_for(200ms);
  EXPECT_EQ(confirmed, 300);
  EXPECT_EQ(nodes.elections(), 1);
}

TEST_F(HalfPace, BearsAStallThatTheUsualPatienceWould) {
  stall(A, 150ms);
  for (Duration phase = 0ms; phase < 100ms; phase += 10ms) {
    write_for(1s + phase);
    stall(A, 240ms);
  }
  write_for(1s);
  EXPECT_EQ(nodes.elections(), 1);
}

TEST_F(HalfPace, DoesNotLengthenAFailoverWhereNobodyStalls) {
  write_for(2s);
  EXPECT_LT(time_failover(), 280ms);
}

TEST_F(HalfPace, NorWhereSomeDo) {
  stall(A, 150ms);
  write_for(2s);
  EXPECT_LT(time_failover(), 380ms);
}

TEST_F(HalfPace, IsNotTakenForAStall) {
  stall(A, 150ms);
  write_for(31min, 500ms);
  EXPECT_LT(time_failover(), 280ms);
}

}  // namespace
}  // namespace th::replica::test
