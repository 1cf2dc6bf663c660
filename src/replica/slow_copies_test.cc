// Copies end, however slow their source or their link is, and whoever else has gone.

#include "replica/fixture_test.h"
#include "replica/protocol.h"

namespace th::replica::test {
namespace {

class SlowCopies : public testing::Test {
 protected:
  SlowCopies() { world.limits().log_segment_bytes = 32_KiB; }

  void cut_logs(const std::vector<NodeId>& those) {
    for (const NodeId node : those) {
      const std::vector<LogIndex> through(kGroup.value + 1, nodes[nodes.leader()].status(kGroup)->committed);
      ASSERT_TRUE(world.await<Result<>>([&](auto done) { nodes[node].purge(through, done); }));
    }
  }

  // C is down, and needs a copy of about this size.
  void leave_c_behind(std::uint64_t size_bytes) {
    nodes.found(kGroup, {A, B, C});
    world.host(C).crash();
    for (std::uint64_t written = 0; written < size_bytes; written += 16_KiB)
      ASSERT_TRUE(nodes.write(Bytes(16_KiB, 'x')));
    cut_logs({A, B});
  }

  bool catches_up_within(Duration patience) {
    return world.run_until([&] { return nodes[C].status(kGroup)->caught_up; }, patience);
  }

  Nodes nodes;
  fake::World& world = nodes.world;
};

TEST_F(SlowCopies, EndUnderALowRate) {
  world.limits().snapshot_bytes_per_second = 64_KiB;
  leave_c_behind(3_MiB);
  nodes.boot(C);
  EXPECT_TRUE(catches_up_within(60s));
}

TEST_F(SlowCopies, AreAwaitedByAPurgeThoughTheyAreNoLongerNeeded) {
  world.limits().snapshot_bytes_per_second = 16_KiB;
  world.limits().transfer_chunk_bytes = 4_KiB;
  nodes.found(kGroup, {A, B, C});
  ASSERT_EQ(nodes.await_leader(), A);
  world.host(C).crash();
  for (int count = 0; count < 16; ++count) ASSERT_TRUE(nodes.write(Bytes(16_KiB, 'x')));
  cut_logs({A});
  nodes.boot(C);
  const auto is_arriving = [&] { return !world.host(C).disk().paths("incoming/").empty(); };
  ASSERT_TRUE(world.run_until(is_arriving, 10s));
  nodes[A].transfer(kGroup, B);
  ASSERT_TRUE(catches_up_within(5s));
  ASSERT_TRUE(is_arriving());
  cut_logs({C});
  EXPECT_FALSE(is_arriving());
}

TEST_F(SlowCopies, GoOnAfterAStall) {
  world.limits().transfer_chunk_bytes = 16_KiB;
  leave_c_behind(512_KiB);
  int reads = 0;
  world.net().intercept([&](const fake::Packet& packet) {
    const bool lost = packet.kind() == ReadSnapshot::kKind.number && ++reads % 10 == 0;
    return lost ? fake::Verdict::drop : fake::Verdict::deliver;
  });
  nodes.boot(C);
  EXPECT_TRUE(catches_up_within(60s));
}

TEST_F(SlowCopies, AreNotDelayedByMembersThatHaveLeft) {
  nodes.found(kGroup, {A, B, C});
  ASSERT_TRUE(nodes.write("one"));
  world.host(C).crash();
  for (const NodeId node : {D, E}) nodes.boot(node);
  ASSERT_TRUE(nodes.await_voters({D, E, C}));
  for (const NodeId node : {A, B}) world.host(node).power_loss();
  ASSERT_TRUE(nodes.write("two"));
  cut_logs({D, E});

  // For some minutes every copy from the living fails at once, as it does while C's disk is full.
  world.net().intercept([&](const fake::Packet& packet) {
    if (packet.kind() != OpenSnapshot::kKind.number || (packet.to != D && packet.to != E))
      return fake::Verdict::deliver;
    world.after(1ms, [this, to = packet.to] { world.net().reset(C, to); });
    return fake::Verdict::drop;
  });
  nodes.boot(C);
  world.run_for(11min);
  world.net().intercept(nullptr);
  EXPECT_TRUE(catches_up_within(15s));
}

TEST_F(SlowCopies, ReplaceAnEntryThatNoLongerFitsInAMessage) {
  world.limits().log_segment_bytes = 8_MiB;
  world.limits().transfer_chunk_bytes = 64_KiB;
  nodes.found(kGroup, {A, B, C});
  world.host(C).crash();
  ASSERT_TRUE(nodes.write(Bytes(2_MiB, 'x')));
  ASSERT_TRUE(nodes.write("last"));
  world.limits().message_bytes = 1_MiB;
  world.net().intercept([](const fake::Packet& packet) {
    return packet.bytes.size() > 1_MiB ? fake::Verdict::drop : fake::Verdict::deliver;
  });
  nodes.boot(C);
  EXPECT_TRUE(nodes.await_command(C, "last"));
}

TEST_F(SlowCopies, AreNotAwaitedForAnUncommittedEntryThatNoLongerFits) {
  world.limits().log_segment_bytes = 8_MiB;
  world.limits().transfer_chunk_bytes = 64_KiB;
  nodes.found(kGroup, {A, B, C});
  for (const NodeId node : {B, C}) world.host(node).crash();
  ASSERT_FALSE(nodes.propose(A, Bytes(2_MiB, 'x')));
  world.limits().message_bytes = 1_MiB;
  world.net().intercept([](const fake::Packet& packet) {
    return packet.bytes.size() > 1_MiB ? fake::Verdict::drop : fake::Verdict::deliver;
  });
  nodes.boot(B);
  ASSERT_EQ(nodes.await_leader(), A);
  nodes.boot(C);
  EXPECT_TRUE(nodes.write("next"));
}

}  // namespace
}  // namespace th::replica::test
