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

// C has no room for the last write, which deletes something if `removes`.
void leave_full_c_behind(Nodes& nodes, bool removes) {
  nodes.world.limits().scrub_interval = 30s;
  fill_the_disk_of_c(nodes);
  nodes.world.limits().disk_reserve_bytes = 16_MiB;
  nodes.world.run_for(3s);
  ASSERT_TRUE(nodes.write(Bytes(100_KiB, 'x')));
  if (!removes) return;
  for (const NodeId node : {A, B}) nodes.machine(node)->removal = nodes[A].status(kGroup).value().committed;
}

bool c_has_files(Nodes& nodes) { return !nodes.world.host(C).disk().files().list(folder_of(kGroup)).value().empty(); }

TEST(ShortCopies, AFullDiskGivesUpAReplicaThatHasMissedARemovalAndCopiesItOnceThereIsRoom) {
  Nodes nodes;
  leave_full_c_behind(nodes, /*removes=*/true);
  nodes.world.run_for(25s);
  EXPECT_TRUE(c_has_files(nodes));
  nodes.world.run_for(35s);
  EXPECT_FALSE(c_has_files(nodes));
  nodes.restart(C);
  ASSERT_TRUE(nodes.write("later"));
  nodes.world.host(C).disk().set_free_bytes(1_GiB);
  nodes.world.run_for(20s);
  ASSERT_TRUE(nodes.machine(C));
  EXPECT_EQ(nodes.machine(C)->commands().size(), 82);
}

TEST(ShortCopies, AFullDiskKeepsAReplicaThatHasMissedNoRemoval) {
  Nodes nodes;
  leave_full_c_behind(nodes, /*removes=*/false);
  nodes.world.run_for(120s);
  EXPECT_TRUE(c_has_files(nodes));
}

TEST(ShortCopies, AFullDiskKeepsItsReplicaWhileAnotherIsMissing) {
  Nodes nodes;
  leave_full_c_behind(nodes, /*removes=*/true);
  nodes.world.run_for(20s);
  nodes.world.host(C).disk().set_free_bytes(1_MiB);
  nodes.world.host(B).crash();
  for (int second = 0; second < 120; ++second) {
    nodes.world.run_for(1s);
    ASSERT_TRUE(c_has_files(nodes)) << second;
  }
}

}  // namespace
}  // namespace th::replica::test
