#include "os/disk/posix_files.h"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include "os/disk/boot_memory.h"
#include "os/disk/local_files.h"
#include "os/loop/test_support.h"
#include "os/net/secret.h"
#include "os/process/process.h"

namespace th {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

TEST(PosixFiles, KeepsTheContractOfFileSystem) {
  const test::TempFolder folder;
  PosixFiles files(folder.path());
  ASSERT_TRUE(files.make_folder("a/b") && files.make_folder("a/b"));
  ASSERT_TRUE(write_file(files, "a/z", "old") && write_file(files, "a/z", "hello"));
  EXPECT_THAT(files.list("a").value(), ElementsAre("b", "z"));
  EXPECT_THAT(files.list("missing").value(), ElementsAre());
  EXPECT_EQ(files.open("missing", FileSystem::Mode::update).error().code, Code::not_found);

  const auto file = files.open("a/z", FileSystem::Mode::update).value();
  ASSERT_TRUE(file->write(4, "!!") && file->truncate(5) && files.remove("a") && files.remove("a"));
  Bytes bytes(5, '\0');
  EXPECT_TRUE(file->read(0, bytes));
  EXPECT_EQ(bytes, "hell!");
  EXPECT_EQ(file->read(1, bytes).error().code, Code::corrupt);
  EXPECT_GT(files.free_bytes().value(), 0);
}

TEST(PosixFiles, AFileInMemoryIsAlwaysCached) {
  const int number = memfd_create("file", MFD_CLOEXEC);
  const Descriptor descriptor(number);
  PosixFiles files("/proc/self/fd");
  const auto file = files.open(std::to_string(number), FileSystem::Mode::update).value();
  ASSERT_TRUE(file->write(0, "hello"));
  for (int read = 0; read < 2; ++read) {
    Bytes bytes(4, '\0');
    EXPECT_TRUE(file->read_cached(1, bytes));
    EXPECT_EQ(bytes, "ello");
    EXPECT_FALSE(file->read_cached(2, bytes));
  }
}

TEST(DataFolder, IsMadeAndHeldByOneNodeAtATime) {
  const test::TempFolder folder;
  {
    const auto lock = lock_data_folder(folder / "new/data/");
    ASSERT_TRUE(lock) << lock.error().detail;
    EXPECT_EQ(lock_data_folder(folder / "new/data").error().reason, "locked");
  }
  EXPECT_TRUE(lock_data_folder(folder / "new/data"));
}

TEST(Secret, MustBeLongAndPrivate) {
  const test::TempFolder folder;
  const std::string secret = make_secret();
  ASSERT_TRUE(write_private_file(folder / "good", secret + "\n") && write_private_file(folder / "short", "abc"));
  EXPECT_EQ(read_secret_file(folder / "good").value(), secret);
  EXPECT_NE(formation_token(secret), formation_token(make_secret()));
  EXPECT_THAT(read_secret_file(folder / "short").error().detail, HasSubstr("shorter"));
  fs::permissions(folder / "good", fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT(read_secret_file(folder / "good").error().detail, HasSubstr("chmod 600"));
}

class BootMemory : public testing::Test {
 protected:
  BootMemory() {
    setenv("TALLYHOST_BOOT_DIR", (folder / "boot").c_str(), 1);
    for (const char* const name : {"one", "two"}) fs::create_directory(folder / name);
  }
  ~BootMemory() override { unsetenv("TALLYHOST_BOOT_DIR"); }

  test::TempFolder folder;
};

TEST_F(BootMemory, ANodeThatRunsOnAnotherFolderLosesTheMemoryOfItsEarlierOne) {
  const fs::path earlier = open_boot_memory(folder / "one", Digest{1}).value();
  const fs::path neighbour = open_boot_memory(folder / "two", Digest{2}).value();
  ASSERT_TRUE(open_boot_memory(folder / "copy", Digest{1}));
  EXPECT_FALSE(fs::exists(earlier));
  EXPECT_TRUE(fs::exists(neighbour));
}

TEST_F(BootMemory, BelongsToOneDataFolderHoweverItIsSpelled) {
  const fs::path one = open_boot_memory(folder / "one", Digest{1}).value();
  EXPECT_EQ(open_boot_memory(folder / "two/../one/", Digest{1}).value(), one);
  EXPECT_NE(open_boot_memory(folder / "two", Digest{2}).value(), one);
}

TEST_F(BootMemory, GoesSomeTimeAfterItsDataFolder) {
  const fs::path one = open_boot_memory(folder / "one", Digest{1}).value();
  const fs::path two = open_boot_memory(folder / "two", Digest{2}).value();
  fs::remove(folder / "one");
  ASSERT_TRUE(open_boot_memory(folder.path(), Digest{3}));
  EXPECT_TRUE(fs::exists(one));
  for (const fs::path& old : {one, two}) fs::last_write_time(old.parent_path(), fs::file_time_type::clock::now() - 1h);
  ASSERT_TRUE(open_boot_memory(folder.path(), Digest{3}));
  EXPECT_FALSE(fs::exists(one));
  EXPECT_TRUE(fs::exists(two));
}

TEST_F(BootMemory, RefusesARootThatOthersCanWrite) {
  fs::create_directory(folder / "boot");
  fs::permissions(folder / "boot", fs::perms::all);
  EXPECT_EQ(open_boot_memory(folder / "one", Digest{1}).error().reason, "boot_memory");
}

}  // namespace
}  // namespace th
