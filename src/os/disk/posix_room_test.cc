// What PosixFiles frees, and counts as free.

#include <gtest/gtest.h>
#include <sys/mount.h>

#include <thread>

#include "base/limits.h"
#include "os/disk/posix_files.h"
#include "os/loop/test_support.h"

namespace th {
namespace {

TEST(PosixRoom, AFolderIsRemovedWholeWhileAnotherThreadRemovesItsFiles) {
  const test::TempFolder folder;
  PosixFiles files(folder.path());
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(files.make_folder("group"));
    for (int file = 0; file < 300; ++file)
      ASSERT_TRUE(files.open(fmt::format("group/{}", file), FileSystem::Mode::create));
    const std::jthread other([&] {
      for (int file = 0; file < 300; file += 2) EXPECT_TRUE(files.remove(fmt::format("group/{}", file)));
    });
    ASSERT_TRUE(files.remove("group"));
    ASSERT_FALSE(std::filesystem::exists(folder / "group"));
  }
}

TEST(PosixRoom, FewInodesAreLittleRoom) {
  const test::TempFolder folder;
  if (mount("tmpfs", folder.path().c_str(), "tmpfs", 0, "size=4g,nr_inodes=100") != 0)
    GTEST_SKIP() << "it may not mount a tmpfs";
  EXPECT_LT(PosixFiles(folder.path()).free_bytes().value_or(UINT64_MAX), Limits().disk_reserve_bytes);
  EXPECT_EQ(umount(folder.path().c_str()), 0);
}

}  // namespace
}  // namespace th
