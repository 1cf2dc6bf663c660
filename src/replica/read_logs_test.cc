// The log is kept for a reader that is behind.

#include "replica/fixture_test.h"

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

}  // namespace
}  // namespace th::replica::test
