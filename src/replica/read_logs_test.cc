// The log is kept for a reader that is behind.

#include "replica/fixture_test.h"
#include "replica/room.h"

namespace th::replica::test {
namespace {

TEST(ReadLogs, ABackupReleasesNothingThatTheArchiveHasYetToRead) {
  Nodes nodes;
  nodes.world.limits().log_segment_bytes = 32_KiB;
  nodes.world.limits().log_keep_bytes = 256_KiB;
  nodes.found(kGroup, {A});
  const auto read = [&](LogCursor cursor) {
    return nodes.world.await<std::vector<Result<LogPage>>>(
        [&](auto done) { nodes[A].read_logs({cursor}, Epoch(UINT64_MAX), 1, done); })[0];
  };
  LogCursor archive{kGroup, nodes[A].status(kGroup)->committed};
  LogCursor backup{kGroup};
  backup.is_of_backup.set(2, true);
  for (int round = 0; round < 20; ++round) {
    const Result<LogPage> page = read(archive);
    ASSERT_TRUE(page) << page.error().detail;
    archive.after = page->through;
    backup.after = nodes[A].status(kGroup)->committed;
    ASSERT_TRUE(read(backup));
    for (int entry = 0; entry < 50; ++entry) ASSERT_TRUE(nodes.write(Bytes(2000, 'x')));
    nodes.world.run_for(1s);
  }
}

TEST(ReadLogs, LargeWritesGiveWayBeforeTheArchiveGetsAGap) {
  Nodes nodes;
  nodes.world.limits().log_segment_bytes = 32_KiB;
  nodes.world.limits().log_keep_bytes = 256_KiB;
  nodes.found(kGroup, {A});
  const Limits& limits = nodes.world.limits();
  nodes.world.host(A).disk().set_free_bytes(limits.disk_reserve_bytes + last_bytes(limits) + 24_MiB);
  LogCursor archive{kGroup, nodes[A].status(kGroup)->committed};
  int refused = 0;
  for (int round = 0; round < 40; ++round) {
    const Result<LogPage> page = nodes.world.await<std::vector<Result<LogPage>>>(
        [&](auto done) { nodes[A].read_logs({archive}, Epoch(UINT64_MAX), 1, done); })[0];
    ASSERT_TRUE(page) << page.error().detail;
    archive.after = page->through;
    for (int entry = 0; entry < 10; ++entry) refused += nodes.propose(A, Bytes(32_KiB, 'x')) ? 0 : 1;
    ASSERT_TRUE(nodes.write("small"));
    nodes.world.run_for(1s);
  }
  EXPECT_GT(refused, 0);
}

TEST(ReadLogs, AGroupThatTheArchiveCannotTakeHoldsUpNoWriteToAnother) {
  constexpr GroupId kStuck = group_of(PartitionId(1));
  Nodes nodes;
  nodes.world.limits().log_segment_bytes = 32_KiB;
  nodes.world.limits().log_keep_bytes = 256_KiB;
  for (const GroupId group : {kGroup, kStuck}) nodes.found(group, {A});
  std::vector<LogCursor> archive{{kGroup, nodes[A].status(kGroup)->committed},
                                 {kStuck, nodes[A].status(kStuck)->committed}};
  ASSERT_TRUE(nodes.write("unread", kStuck));
  for (int round = 0; round < 100; ++round) {
    const Result<LogPage> page = nodes.world.await<std::vector<Result<LogPage>>>(
        [&](auto done) { nodes[A].read_logs(archive, Epoch(UINT64_MAX), 1_MiB, done); })[0];
    ASSERT_TRUE(page) << page.error().detail;
    archive[0].after = page->through;
    for (int entry = 0; entry < 20; ++entry) ASSERT_TRUE(nodes.propose(A, Bytes(3_KiB, 'x'))) << round;
    nodes.world.run_for(1s);
  }
}

class SmallWrites : public testing::Test {
 protected:
  SmallWrites() {
    nodes_.world.limits().log_segment_bytes = 32_KiB;
    nodes_.world.limits().log_keep_bytes = 256_KiB;
    nodes_.found(kGroup, {A});
    archive_ = {kGroup, nodes_[A].status(kGroup)->committed};
  }

  Result<LogPage> read(std::uint64_t most_bytes) {
    return nodes_.world.await<std::vector<Result<LogPage>>>(
        [&](auto done) { nodes_[A].read_logs({archive_}, Epoch(UINT64_MAX), most_bytes, done); })[0];
  }

  // Gives how many of a second's 200 were taken.
  int write() {
    int taken = 0;
    for (int entry = 0; entry < 200; ++entry) taken += nodes_.propose(A, Bytes(1_KiB, 'x')) ? 1 : 0;
    nodes_.world.run_for(1s);
    return taken;
  }

  void outrun(std::uint64_t read_bytes, int least_taken) {
    for (int round = 0; round < 100; ++round) {
      const Result<LogPage> page = read(read_bytes);
      ASSERT_TRUE(page) << page.error().detail;
      archive_.after = page->through;
      ASSERT_GE(write(), least_taken);
    }
  }

  Nodes nodes_;
  LogCursor archive_;
};

TEST_F(SmallWrites, LeaveNoGapHoweverSlowTheArchiveIs) { outrun(1, 0); }

TEST_F(SmallWrites, GoOnAtHalfOfTheArchivesPace) { outrun(40_KiB, 15); }

TEST_F(SmallWrites, AreNotStoppedForGoodByAnArchiveThatStoresNothing) {
  outrun(1, 0);
  for (int round = 0; round < 15; ++round) {
    std::ignore = read(1);
    write();
  }
  EXPECT_EQ(write(), 200);
}

}  // namespace
}  // namespace th::replica::test
