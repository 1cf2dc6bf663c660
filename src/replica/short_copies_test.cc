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

}  // namespace
}  // namespace th::replica::test
