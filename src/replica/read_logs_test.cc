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

// A known issue, so this fails once they give way too.
TEST(ReadLogs, SmallWritesStillLeaveAGap) {
  Nodes nodes;
  nodes.world.limits().log_segment_bytes = 32_KiB;
  nodes.world.limits().log_keep_bytes = 256_KiB;
  nodes.found(kGroup, {A});
  LogCursor archive{kGroup, nodes[A].status(kGroup)->committed};
  for (int round = 0; round < 100; ++round) {
    const Result<LogPage> page = nodes.world.await<std::vector<Result<LogPage>>>(
        [&](auto done) { nodes[A].read_logs({archive}, Epoch(UINT64_MAX), 1, done); })[0];
    if (!page) {
      EXPECT_EQ(page.error().code, Code::expired);
      return;
    }
    archive.after = page->through;
    for (int entry = 0; entry < 200; ++entry) ASSERT_TRUE(nodes.propose(A, Bytes(1_KiB, 'x')));
    nodes.world.run_for(1s);
  }
  ADD_FAILURE() << "the archive got no gap";
}

}  // namespace
}  // namespace th::replica::test
