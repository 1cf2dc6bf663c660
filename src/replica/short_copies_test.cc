// Copies of a partition to a node that is short of room.

#include "env/disk_faults.h"
#include "replica/fixture_test.h"
#include "replica/groups.h"

namespace th::replica::test {
namespace {

void fill_the_disk_of_c(Nodes& nodes) {
  nodes.world.limits().disk_reserve_bytes = 1_MiB;
  nodes.world.limits().log_segment_bytes = 64_KiB;
  nodes.world.limits().log_keep_bytes = 256_KiB;
  nodes.found(kGroup, {A, B, C});
  for (int number = 0; number < 80; ++number) ASSERT_TRUE(nodes.write(Bytes(100_KiB, static_cast<char>(number))));
  nodes.world.run_for(2s);
  nodes.machine(C)->host().request_checkpoint();
  nodes.world.run_for(2s);
  nodes.world.host(C).disk().set_free_bytes(4_MiB);
}

TEST(ShortCopies, FilesThatWereOnlyUnreadableDoNotMakeRoomForACopy) {
  Nodes nodes;
  fill_the_disk_of_c(nodes);
  FileSystem& disk = nodes.world.host(C).disk().files();
  const auto before = disk.list(folder_of(kGroup)).value();
  ASSERT_FALSE(before.empty());
  nodes.machine(C)->host().report_damage({Code::corrupt, kBadSector, "the disk refuses to read"});
  nodes.world.run_for(10s);
  EXPECT_EQ(disk.list(folder_of(kGroup)).value(), before);
  EXPECT_EQ(nodes.machine(C)->commands().size(), 80);
}

TEST(ShortCopies, ADamagedPartitionIsRepairedOnADiskThatCannotHoldItTwice) {
  Nodes nodes;
  fill_the_disk_of_c(nodes);
  nodes.machine(C)->host().report_damage({Code::corrupt, "checksum", "a bit has flipped"});
  nodes.world.run_for(10s);
  ASSERT_TRUE(nodes.machine(C));
  EXPECT_EQ(nodes.machine(C)->commands().size(), 80);
}

// C has a secret in a checkpoint, and is then below its reserve.
class FullFollower : public testing::Test {
 protected:
  FullFollower() {
    world.limits().disk_reserve_bytes = 16_MiB;
    world.limits().log_segment_bytes = 64_KiB;
    world.limits().scrub_interval = 5min;
    nodes.found(kGroup, {A, B, C});
    EXPECT_TRUE(nodes.write("secret"));
    world.run_for(2s);
    nodes.machine(C)->host().request_checkpoint();
    world.run_for(2s);
    world.host(C).disk().set_free_bytes(8_MiB);
    world.run_for(3s);
  }

  bool c_has_files() { return !world.host(C).disk().files().list(folder_of(kGroup)).value().empty(); }
  Result<> purge_c() {
    const std::vector<LogIndex> through(kGroup.value + 1, nodes[A].status(kGroup)->committed);
    return world.await<Result<>>([&](auto done) { nodes[C].purge(through, done); });
  }

  Nodes nodes;
  fake::World& world = nodes.world;
  const Bytes large = Bytes(100_KiB, 'x');
};

TEST_F(FullFollower, GivesUpItsFilesAfterAnIntervalAndIsCopiedOnceItHasRoom) {
  ASSERT_TRUE(nodes.write(large));
  world.run_for(4min);
  EXPECT_TRUE(c_has_files());
  world.run_for(2min);
  EXPECT_FALSE(c_has_files());

  world.host(C).power_loss();
  nodes.boot(C);
  EXPECT_FALSE(world.run_until([&] { return nodes.machine(C) != nullptr; }, 30s)) << "it must not pass for empty";
  world.host(C).disk().set_free_bytes(1_GiB);
  ASSERT_TRUE(world.run_until([&] { return nodes.machine(C) != nullptr; }, 30s));
  EXPECT_EQ(nodes.machine(C)->commands(), (std::vector<Bytes>{"secret", large}));
}

TEST_F(FullFollower, StillMakesAMajorityWithoutItsFiles) {
  ASSERT_TRUE(nodes.write(large));
  ASSERT_TRUE(purge_c());
  EXPECT_FALSE(c_has_files());
  world.host(A).crash();
  ASSERT_TRUE(world.run_until([&] { return nodes[B].leads(kGroup) && nodes[B].status(kGroup)->caught_up; }, 30s));
  EXPECT_EQ(nodes.machine(B)->commands(), (std::vector<Bytes>{"secret", large}));
}

TEST_F(FullFollower, TakesACopyThatIsHardlyLargerForAPurge) {
  ASSERT_TRUE(nodes.write("one"));
  ASSERT_TRUE(purge_c());
  ASSERT_TRUE(nodes.machine(C));
  EXPECT_EQ(nodes.machine(C)->commands(), (std::vector<Bytes>{"secret", "one"}));
}

TEST_F(FullFollower, IsCopiedAgainForAPurgeIfItsFirstCopyFallsShort) {
  ASSERT_TRUE(nodes.write("one"));
  const std::vector<LogIndex> through(kGroup.value + 1, nodes[A].status(kGroup)->committed.next());
  std::optional<Result<>> outcome;
  nodes[C].purge(through, [&](Result<> purged) { outcome = std::move(purged); });
  ASSERT_TRUE(world.run_until([&] { return nodes.machine(C) && nodes.machine(C)->commands().size() == 2; }, 2s));
  ASSERT_TRUE(nodes.write("two"));
  ASSERT_TRUE(world.run_until([&] { return outcome.has_value(); }, 1min));
  EXPECT_TRUE(*outcome) << outcome->error().detail;
  EXPECT_EQ(nodes.machine(C)->commands(), (std::vector<Bytes>{"secret", "one", "two"}));
}

TEST_F(FullFollower, KeepsItsFilesWithoutTheWordOfAMajorityAndAPurgeNamesItsDisk) {
  ASSERT_TRUE(nodes.write(large));
  world.net().cut(B, C);
  world.run_for(6min);
  const Result<> outcome = purge_c();
  ASSERT_FALSE(outcome);
  EXPECT_TRUE(outcome.error().detail.contains("disk is too full")) << outcome.error().detail;
  EXPECT_TRUE(c_has_files());
}

}  // namespace
}  // namespace th::replica::test
