#include "shard/sums/shelf.h"

#include "shard/host/test_host.h"

namespace th::sums {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

class FailingFiles final : public FileSystem {
 public:
  explicit FailingFiles(FileSystem& disk) : disk_(disk) {}

  Result<std::shared_ptr<File>> open(const std::string& path, Mode mode) override { return disk_.open(path, mode); }
  Result<> make_folder(const std::string& path) override { return disk_.make_folder(path); }
  Result<std::vector<std::string>> list(const std::string& folder) override {
    if (lists_fail) return fail(Code::io, "io", "a bad sector");
    return disk_.list(folder);
  }
  Result<> rename(const std::string& from, const std::string& to) override { return disk_.rename(from, to); }
  Result<> remove(const std::string& path) override {
    if (removals_fail) return fail(Code::io, "io", "a bad sector");
    return disk_.remove(path);
  }
  Result<> sync_folder(const std::string& folder) override { return disk_.sync_folder(folder); }
  Result<std::uint64_t> free_bytes() override { return disk_.free_bytes(); }

  bool lists_fail = false;
  bool removals_fail = false;

 private:
  FileSystem& disk_;
};

// A shelf with one file, of a block that is gone.
class ShelfPurge : public testing::Test {
 protected:
  ShelfPurge() {
    host_.insert(0);
    TH_CHECK(disk_.make_folder(folder_));
    TH_CHECK(write_file(disk_, folder_ + "/7.sums", "a secret"));
  }

  void expect_a_purge_removes_the_file() {
    const auto version = host_.versions()[0];
    const auto step = [&] { return shelf_.open(name_)->advance(*version->find(kTable), {.purges = true}).value(); };
    for (int steps = 0; !step().is_done; ++steps) ASSERT_LT(steps, 10);
    EXPECT_FALSE(read_file(disk_, folder_ + "/7.sums"));
  }

  Host host_{1};
  Env& sound_ = host_.env();
  FailingFiles disk_{sound_.disk};
  Env env_{sound_.self, sound_.limits,      sound_.loop,       sound_.executor, sound_.network,
           disk_,       sound_.boot_memory, sound_.key_values, sound_.compiler, sound_.metrics};
  Shelf shelf_{env_};
  const Shelf::Name name_{PartitionId(0), kTable};
  const std::string folder_ = fmt::format("sums/{}/{}", name_.first, name_.second);
};

TEST_F(ShelfPurge, RemovesWhatAFailedDropLeft) {
  disk_.removals_fail = true;
  EXPECT_FALSE(shelf_.drop(name_));
  disk_.removals_fail = false;
  expect_a_purge_removes_the_file();
}

TEST_F(ShelfPurge, RemovesWhatCouldNotBeListedAtFirst) {
  disk_.lists_fail = true;
  shelf_.open(name_);
  disk_.lists_fail = false;
  expect_a_purge_removes_the_file();
}

TEST_F(ShelfPurge, RefusesAWindowThatAnOrderHeldMeanwhile) {
  KeptWindows& windows = shelf_.windows();
  const auto version = host_.versions()[0];
  const std::array tables{version->find(kTable)};
  const auto added_bytes = [&](const KeptWindows::Place& place) {
    const std::uint64_t before_bytes = windows.size_bytes();
    windows.put(place, std::make_unique<KeptWindow>());
    return windows.size_bytes() - before_bytes;
  };
  const Instant now = host_.env().loop.now();
  const KeptWindows::Place earlier = windows.find(1, tables, now).value();
  windows.purge();
  EXPECT_EQ(added_bytes(earlier), 0U);
  EXPECT_GT(added_bytes(windows.find(1, tables, now + 1us).value()), 0U);
  EXPECT_EQ(added_bytes(earlier), 0U);
}

TEST(Shelf, TheCountsOfCutsGiveWayToOtherMemory) {
  Host host(1);
  MemoryAccount account;
  account.set_bound(8_MiB, [] {});
  Shelf shelf(host.env(), account);
  std::vector<std::shared_ptr<TableSums>> tables;
  for (PartitionId partition; partition.value < 200; partition = partition.next()) {
    Cuts& cuts = tables.emplace_back(shelf.open({partition, kTable}))->cuts();
    for (std::uint64_t block = 0; block < 6000; ++block) cuts.note({block}, 1, 100);
  }
  account.review([] { return 0; });
  std::uint64_t total = 0;
  for (const auto& table : tables) total += table->cuts().counts_bytes();
  EXPECT_LT(total, 6_MiB);
  EXPECT_GT(total, 0U);
}

}  // namespace
}  // namespace th::sums
