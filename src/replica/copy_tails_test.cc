// A follower whose copy takes longer than its leader keeps its log.

#include "replica/fixture_test.h"

namespace th::replica::test {
namespace {

// C has been away, and needs a copy of 400 kB that takes 40 s. The leader takes a write every 100 ms throughout.
class SlowCopy : public testing::Test {
 protected:
  void SetUp() override {
    limits.log_segment_bytes = 32_KiB;
    limits.log_keep_bytes = 256_KiB;
    limits.transfer_chunk_bytes = 4_KiB;
    limits.snapshot_bytes_per_second = 10'000;
  }

  void fall_behind() {
    nodes.found(kGroup, {A, B, C});
    nodes.world.host(C).crash();
    for (int which = 0; which < 200; ++which) ASSERT_TRUE(nodes.write(Bytes(2000, 'x')));
    ASSERT_TRUE(purge(A));
    ASSERT_TRUE(purge(B));
    nodes.boot(C);
    keep_writing();
  }

  void keep_writing() {
    nodes.world.after(100ms, [this] {
      if (!writing) return;
      for (int left = burst; left > 0; --left) nodes[A].propose(kGroup, "w", [](const auto&) {});
      keep_writing();
    });
  }

  Result<> purge(NodeId node) {
    std::vector<LogIndex> through(kGroup.value + 1, nodes[A].status(kGroup)->committed);
    return nodes.world.await<Result<>>([&](auto done) { nodes[node].purge(through, done); });
  }

  Bytes log_of(NodeId node) {
    fake::Disk& disk = nodes.world.host(node).disk();
    Bytes all;
    for (const std::string& path : disk.paths("log/")) all += read_file(disk.files(), path).value();
    return all;
  }

  bool caught_up() { return nodes[C].status(kGroup)->caught_up; }
  std::uint64_t copies() const { return probe_counts()["replica.snapshot_installed"] - copies_before; }

  Nodes nodes;
  Limits& limits = nodes.world.limits();
  const std::uint64_t copies_before = probe_counts()["replica.snapshot_installed"];
  bool writing = true;
  int burst = 1;
};

TEST_F(SlowCopy, OutlastsTimedCutsWhichStayOnTime) {
  limits.scrub_interval = 10s;
  fall_behind();
  nodes.world.run_for(5s);
  ASSERT_TRUE(nodes.write("secret"));
  nodes.world.run_for(25s);
  EXPECT_FALSE(log_of(A).contains("secret"));
  EXPECT_TRUE(nodes.world.run_until([&] { return caught_up(); }, 30s));
  EXPECT_EQ(copies(), 1);
  EXPECT_TRUE(nodes.await_command(C, "secret"));
}

TEST_F(SlowCopy, OutlastsPurgesWhichDoNotWaitForIt) {
  fall_behind();
  for (int round = 0; round < 12 && !caught_up(); ++round) {
    ASSERT_TRUE(nodes.write("secret"));
    const Duration start = nodes.world.elapsed();
    ASSERT_TRUE(purge(A));
    EXPECT_LT(nodes.world.elapsed() - start, 3s);
    EXPECT_FALSE(log_of(A).contains("secret"));
    nodes.world.run_for(4s);
  }
  EXPECT_TRUE(caught_up());
  EXPECT_EQ(copies(), 1);
  ASSERT_TRUE(purge(C));
  EXPECT_FALSE(log_of(C).contains("secret"));
}

TEST_F(SlowCopy, OutlastsMoreWritesThanTheLogKeeps) {
  burst = 20;
  fall_behind();
  for (int second = 0; second < 60 && !caught_up(); ++second) {
    nodes.world.run_for(1s);
    ASSERT_LT(log_of(A).size(), 2 * limits.log_keep_bytes);
  }
  EXPECT_TRUE(caught_up());
  EXPECT_EQ(copies(), 1);
}

TEST_F(SlowCopy, OutlastsMoreWritesThanBothTheLogAndTheMemoryKeep) {
  limits.log_segment_bytes = 8_KiB;
  limits.log_keep_bytes = 32_KiB;
  limits.cached_entry_bytes = 32_KiB;
  burst = 3;
  fall_behind();
  EXPECT_TRUE(nodes.world.run_until([&] { return caught_up(); }, 60s));
  EXPECT_EQ(copies(), 1);
  nodes.world.run_for(5s);
  EXPECT_LT(log_of(A).size(), 3 * limits.log_keep_bytes);
}

TEST_F(SlowCopy, IsMadeAgainIfItsTailOutgrowsTheMemoryAndTheCopy) {
  limits.cached_entry_bytes = 1_MiB;
  burst = 20;
  fall_behind();
  nodes.world.run_for(30s);
  writing = false;
  EXPECT_TRUE(nodes.world.run_until([&] { return caught_up(); }, 120s));
  EXPECT_EQ(copies(), 2);
}

TEST_F(SlowCopy, KeepsNothingForAFollowerThatDied) {
  fall_behind();
  nodes.world.run_for(5s);
  ASSERT_TRUE(purge(A));
  nodes.world.host(C).crash();
  const std::uint64_t before = probe_counts()["replica.tail_abandoned"];
  nodes.world.run_for(90s);
  EXPECT_EQ(probe_counts()["replica.tail_abandoned"], before + 1);
  nodes.boot(C);
  EXPECT_TRUE(nodes.world.run_until([&] { return caught_up(); }, 60s));
}

}  // namespace
}  // namespace th::replica::test
