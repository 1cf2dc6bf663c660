#include "os/disk/rocks_store.h"

#include <gmock/gmock.h>
#include <rocksdb/db.h>
#include <sys/mount.h>

#include <fstream>
#include <latch>
#include <random>
#include <thread>

#include "base/background_testing.h"
#include "base/check.h"
#include "base/hash.h"
#include "base/log.h"
#include "os/disk/rocks_stalls.h"
#include "os/loop/test_support.h"
#include "results/records.h"

namespace th {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

class Rocks : public testing::Test {
 protected:
  void reopen() {
    store.reset();
    store.emplace(folder / "results", limits);
  }

  std::vector<std::string> keys() {
    std::vector<std::string> found;
    EXPECT_TRUE(store->scan("a", "z", [&](std::string_view key, std::string_view /*value*/) {
      found.emplace_back(key);
      return true;
    }));
    return found;
  }

  void fill_and_close() {
    for (int i = 0; i < 2000; ++i) {
      ASSERT_TRUE(store->write({{fmt::format("k{:04}", i), to_hex(sha256(std::to_string(i)))}}));
    }
    ASSERT_TRUE(store->flush());
    store.reset();
  }

  fs::path file_named(std::string_view part) {
    for (const auto& entry : fs::directory_iterator(folder / "results")) {
      if (entry.path().filename().string().contains(part)) return entry;
    }
    return {};
  }

  // It gives the right value or says that it is damaged, and afterwards it is empty and usable.
  void expect_set_aside() {
    reopen();
    for (int i = 0; i < 2000; ++i) {
      const auto value = store->get(fmt::format("k{:04}", i));
      if (!value) EXPECT_EQ(value.error().code, Code::corrupt);
      if (!value || !*value) break;
      ASSERT_EQ(**value, to_hex(sha256(std::to_string(i))));
    }
    EXPECT_THAT(keys(), IsEmpty());
    EXPECT_TRUE(store->write({{"new", "value"}}));
    EXPECT_THAT(keys(), ElementsAre("new"));
  }

  test::TempFolder folder;
  Limits limits;
  std::optional<RocksStore> store{std::in_place, folder / "results", limits};
};

TEST_F(Rocks, NothingIsCreatedBeforeTheFirstWrite) {
  EXPECT_EQ(store->get("a").value(), std::nullopt);
  EXPECT_THAT(keys(), IsEmpty());
  EXPECT_TRUE(store->erase_range("a", "z") && store->flush());
  EXPECT_TRUE(fs::is_empty(folder.path()));
}

TEST_F(Rocks, WhatWasFlushedSurvivesAndRangesAreHalfOpen) {
  ASSERT_TRUE(store->write({{"a", "1"}, {"b", ""}, {"c", "3"}, {"d", "4"}, {"e", "5"}, {"z", "6"}}));
  ASSERT_TRUE(store->write({{"a", std::nullopt}}) && store->erase_range("c", "e") && store->flush());
  reopen();
  EXPECT_THAT(keys(), ElementsAre("b", "e"));
  EXPECT_EQ(store->get("b").value(), "");
  EXPECT_EQ(store->get("d").value(), std::nullopt);
}

// Such files sink through the levels without being written again.
TEST_F(Rocks, ACompactionGivesTheResultsOfEachGroupFilesOfTheirOwn) {
  constexpr std::uint64_t kFlushesToCompact = 8;
  const std::array groups{results::Keys(GroupId(1)), results::Keys(GroupId(2))};
  for (std::uint64_t serial = 1; serial <= kFlushesToCompact * 1000; ++serial) {
    const Digest key = sha256(std::to_string(serial));
    for (const results::Keys& group : groups)
      ASSERT_TRUE(store->write({{group.key_record(key), to_hex(key)}, {group.result({Term(1), serial}), "answer"}}));
    if (serial % 1000 == 0) ASSERT_TRUE(store->flush());
  }
  const auto files_if_compacted = [this] {
    rocksdb::DB* opened = nullptr;
    std::vector<rocksdb::LiveFileMetaData> files;
    if (rocksdb::DB::OpenForReadOnly({}, folder / "results", &opened).ok())
      std::unique_ptr<rocksdb::DB>(opened)->GetLiveFilesMetaData(&files);
    if (std::ranges::any_of(files, [](const auto& file) { return file.level == 0; })) files.clear();
    return files;
  };
  std::vector<rocksdb::LiveFileMetaData> files;
  while ((files = files_if_compacted()).empty()) std::this_thread::sleep_for(10ms);
  EXPECT_EQ(files.size(), 4);
  for (const auto& file : files) EXPECT_EQ(file.smallestkey.substr(0, 2), file.largestkey.substr(0, 2));
}

TEST_F(Rocks, CompactionsGiveWayToCallsAndFlushesDoNot) {
  FakeBudget budget;
  for (int flush = 0; flush < RocksStalls::kFilesToCompact; ++flush) {
    EXPECT_EQ(budget.waits, 0);
    ASSERT_TRUE(store->write({{"a", "first"}, {"b", "last"}}) && store->flush());
  }
  while (budget.waits == 0) std::this_thread::sleep_for(10ms);
  while (budget.charges <= budget.waits) std::this_thread::sleep_for(10ms);
  store.reset();
}

TEST_F(Rocks, R4_AFlippedBitInATableSetsTheStoreAside) {
  fill_and_close();
  std::fstream(file_named(".sst"), std::ios::in | std::ios::out).seekp(50'000).put('\xff').flush();
  expect_set_aside();
  EXPECT_TRUE(fs::exists(folder / "results.damaged"));
}

// Three files side by side in one level, as in a store that has been compacted.
std::vector<fs::path> write_level(const fs::path& folder) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;
  rocksdb::DB* opened = nullptr;
  TH_CHECK(rocksdb::DB::Open(options, folder, &opened).ok());
  const std::unique_ptr<rocksdb::DB> database(opened);
  for (int key = 0; key < 3000; ++key) {
    TH_CHECK(database->Put({}, fmt::format("k{:04}", key), Bytes(64, 'v')).ok());
    if (key % 1000 == 999) TH_CHECK(database->CompactRange({}, nullptr, nullptr).ok());
  }
  rocksdb::ColumnFamilyMetaData layout;
  database->GetColumnFamilyMetaData(&layout);
  std::vector<fs::path> files;
  for (const auto& file : layout.levels.at(1).files) files.push_back(folder / file.relative_filename);
  return files;
}

TEST_F(Rocks, R4_AScanNeverPassesOverDamage) {
  for (const std::size_t file : {0, 1, 2}) {
    for (const int offset : {10, 20'000}) {
      for (const auto& [from, to] : {std::pair("a", "b"), {"k0000", "k0010"}, {"k0990", "k1010"}}) {
        store.reset();
        fs::remove_all(folder / "results");
        const std::vector<fs::path> files = write_level(folder / "results");
        reopen();
        ASSERT_TRUE(store->erase_range(from, to) && store->write({{"k2999", "newer"}}));
        std::fstream(files.at(file), std::ios::in | std::ios::out).seekp(offset).put('\xff').flush();
        const Result<> scanned = store->scan("a", "z", [](auto /*key*/, auto /*value*/) { return true; });
        EXPECT_TRUE(!scanned && scanned.error().code == Code::corrupt) << file << " " << offset << " " << from;
      }
    }
  }
}

TEST_F(Rocks, WhatWasSetAsideGivesTheRangesThatAreWholeAndNoPartOfAnother) {
  const std::array<void (*)(const fs::path&), 3> faults{
      [](const fs::path& file) { std::fstream(file, std::ios::in | std::ios::out).seekp(20'000).put('\xff'); },
      [](const fs::path& file) { fs::resize_file(file, 20'000); }, [](const fs::path& file) { fs::remove(file); }};
  for (const auto strike : faults) {
    store.reset();
    fs::remove_all(folder / "results");
    strike(write_level(folder / "results").at(1));
    reopen();
    std::ignore = store->scan("a", "z", [](auto /*key*/, auto /*value*/) { return true; });
    int count = 0;
    const auto visit = [&](auto /*key*/, auto /*value*/) { return ++count > 0; };
    EXPECT_TRUE(store->scan_set_aside({"k2000", "z"}, visit));
    EXPECT_EQ(count, 1000);
    EXPECT_FALSE(store->scan_set_aside({"k0500", "z"}, visit));
  }
}

TEST_F(Rocks, AScanGivesWhatWasWrittenAgainInsideAnErasedRange) {
  write_level(folder / "results");
  ASSERT_TRUE(store->erase_range("k0001", "k2999") && store->write({{"k1000", "again"}, {"k2999", std::nullopt}}));
  EXPECT_THAT(keys(), ElementsAre("k0000", "k1000"));
}

TEST_F(Rocks, R4_ADamagedManifestSetsTheStoreAside) {
  fill_and_close();
  std::fstream(file_named("MANIFEST"), std::ios::in | std::ios::out).seekp(12).put('\xff').flush();
  expect_set_aside();
}

class RocksOnSmallDisk : public Rocks {
 protected:
  void SetUp() override {
    if (mount("tmpfs", folder.path().c_str(), "tmpfs", 0, "size=24m") != 0) GTEST_SKIP() << "it may not mount a tmpfs";
    limits.disk_reserve_bytes = 16_MiB;
  }
  void TearDown() override {
    store.reset();
    umount(folder.path().c_str());
  }

  // Takes all the room but this much.
  void leave_only(std::uint64_t size_bytes) {
    fs::remove(folder / "ballast");
    const std::uint64_t free_bytes = fs::space(folder.path()).available;
    std::ofstream(folder / "ballast") << Bytes(free_bytes - std::min(free_bytes, size_bytes), 'x');
  }

  static Bytes noise(int key) {
    std::mt19937 random(key);
    Bytes value(20'000, '\0');
    for (char& byte : value) byte = static_cast<char>(random());
    return value;
  }
  static Bytes name_of(int key) { return fmt::format("k{:04}", key); }
};

TEST_F(RocksOnSmallDisk, C2_AFullDiskIsAnErrorThatPassesAndLosesNothing) {
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  std::vector<int> written;
  int refusals = 0;
  for (int key = 0; key < 400; ++key) {
    if (key % 20 == 10) leave_only(random() % 2 * (random() % 100'000));
    if (key % 60 == 0) fs::remove(folder / "ballast");
    Result<> outcome = store->write({{name_of(key), noise(key)}});
    if (outcome) written.push_back(key);
    if (key % 3 == 0) outcome = store->flush();
    if (!outcome) ASSERT_NE(outcome.error().code, Code::corrupt) << outcome.error().detail;
    refusals += !outcome && outcome.error().code == Code::disk_full ? 1 : 0;
  }
  EXPECT_GT(refusals, 0);
  fs::remove(folder / "ballast");
  ASSERT_TRUE(test::eventually([&] { return store->flush().has_value(); }));
  leave_only(0);
  reopen();
  EXPECT_EQ(store->get(name_of(0)).error().code, Code::disk_full);
  fs::remove(folder / "ballast");
  for (const int key : written) ASSERT_EQ(store->get(name_of(key)).value(), noise(key));
}

TEST_F(RocksOnSmallDisk, C2_ErasedRangesGiveTheirRoomBack) {
  for (int key = 0; key < 1000; ++key) ASSERT_TRUE(store->write({{name_of(key), noise(key)}, {"a", "kept"}}));
  ASSERT_TRUE(store->erase_range(name_of(0), name_of(950)) && store->flush());
  ASSERT_TRUE(store->reclaim(name_of(0), name_of(950)));
  EXPECT_TRUE(test::eventually([&] { return fs::space(folder.path()).available > 20_MiB; }));
  EXPECT_EQ(keys().size(), 51);
}

// The first keys are in every file, and so are some that stay. All that is alive would not fit a second time.
TEST_F(RocksOnSmallDisk, C2_RoomComesBackWithLessFreeThanIsAlive) {
  limits.disk_reserve_bytes = 24_MiB;
  for (int step = 0; step < 1000; ++step) {
    const int key = step * 37 % 1000;
    ASSERT_TRUE(store->write({{name_of(key), noise(key)}}));
    if (step == 0) leave_only(23_MiB);
    // A flush that falls behind joins several buffers, and drops their erased keys by itself.
    if (step % 70 == 69 || step == 999) ASSERT_TRUE(store->flush());
  }
  ASSERT_TRUE(store->erase_range(name_of(0), name_of(500)) && store->flush());
  ASSERT_LT(fs::space(folder.path()).available, 5_MiB);
  ASSERT_TRUE(store->reclaim(name_of(0), name_of(500)));
  EXPECT_GT(fs::space(folder.path()).available, 12_MiB);
  reopen();
  EXPECT_EQ(keys().size(), 500);
  for (int key = 500; key < 1000; ++key) ASSERT_EQ(store->get(name_of(key)).value(), noise(key));
}

TEST_F(RocksOnSmallDisk, C2_AFileOfJoinedBuffersIsRewrittenInHalfOfTheReserve) {
  ASSERT_EQ(mount("tmpfs", folder.path().c_str(), "tmpfs", MS_REMOUNT, "size=64m"), 0);
  limits.disk_reserve_bytes = 48_MiB;
  constexpr int kKeys = 1100;
  ASSERT_TRUE(store->write({{"a", "opens it"}}));
  std::latch held(1);
  const auto hold = [](void* latch) { static_cast<std::latch*>(latch)->wait(); };
  rocksdb::Env::Default()->Schedule(hold, &held, rocksdb::Env::HIGH);
  std::atomic<int> written = 0;
  std::jthread writer([&] {
    for (; written < kKeys; ++written) EXPECT_TRUE(store->write({{name_of(written * 37 % kKeys), noise(written)}}));
  });
  for (int seen = -1; std::exchange(seen, written) != written;) std::this_thread::sleep_for(500ms);
  held.count_down();
  writer.join();
  ASSERT_TRUE(store->erase_range(name_of(0), name_of(kKeys / 10)) && store->flush());
  leave_only(24_MiB - 1_MiB / 2);
  ASSERT_TRUE(store->reclaim(name_of(0), name_of(kKeys / 10)));
  EXPECT_GT(fs::space(folder.path()).available, 25_MiB);
}

TEST_F(RocksOnSmallDisk, C2_AnOlderScanDoesNotMakeErasedKeysBeWrittenAgain) {
  for (int key = 0; key < 900; ++key) ASSERT_TRUE(store->write({{name_of(key), noise(key)}, {"a", "kept"}}));
  int seen = 0;
  ASSERT_TRUE(store->scan("a", "z", [&](auto /*key*/, auto /*value*/) {
    if (seen++ > 0) return true;
    std::jthread([&] {
      EXPECT_TRUE(store->erase_range(name_of(0), name_of(890)) && store->flush());
      EXPECT_TRUE(store->reclaim(name_of(0), name_of(890)));
    }).join();
    return true;
  }));
  EXPECT_EQ(seen, 901);
  EXPECT_TRUE(test::eventually([&] { return fs::space(folder.path()).available > 20_MiB; }));
}

TEST_F(RocksOnSmallDisk, C2_RoomComesBackAfterACompactionRanOutOfIt) {
  limits.disk_reserve_bytes = 4_MiB;
  const auto write = [&](int count) {
    for (int key = 0; key < count; ++key) ASSERT_TRUE(store->write({{name_of(key), noise(key)}}));
  };
  for (int file = 0; file < 7; ++file) {
    write(45);
    ASSERT_TRUE(store->flush());
  }
  // The eighth file starts a compaction, before the store has looked at the disk again.
  ASSERT_TRUE(store->write({{"b", Bytes(1_MiB, 'x')}}));
  std::atomic<bool> failed = false;
  log::set_sink(log::Level::warn, [&](auto...) { failed = true; });
  leave_only(500_KiB);
  write(1);
  const bool has_failed = test::eventually([&] { return failed.load(); });
  log::set_sink(log::Level::error, [](auto...) {});
  ASSERT_TRUE(has_failed);
  EXPECT_TRUE(test::eventually([&] {
    return store->erase_range("k", "l") && store->flush() && store->reclaim("k", "l") &&
           fs::space(folder.path()).available > 5_MiB;
  }));
  EXPECT_THAT(keys(), ElementsAre("b"));
}

TEST_F(RocksOnSmallDisk, ReclaimingKeepsWhatAModelKeeps) {
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  std::map<Bytes, Bytes> model;
  for (int step = 0; step < 3000; ++step) {
    const int key = static_cast<int>(random() % 300);
    ASSERT_TRUE(store->write({{name_of(key), model[name_of(key)] = noise(step)}}));
    if (random() % 40 != 0) continue;
    const Bytes from = name_of(key);
    const Bytes to = name_of(key + 1 + static_cast<int>(random() % 60));
    model.erase(model.lower_bound(from), model.lower_bound(to));
    ASSERT_TRUE(store->erase_range(from, to) && store->flush() && store->reclaim(from, to));
    if (random() % 8 == 0) reopen();
    ASSERT_EQ(keys().size(), model.size());
    for (const auto& [name, value] : model) ASSERT_EQ(store->get(name).value(), value);
    if (fs::space(folder.path()).available > 6_MiB) continue;
    model.clear();
    ASSERT_TRUE(store->erase_range("a", "z") && store->flush() && store->reclaim("a", "z"));
  }
}

class RocksMissing : public Rocks, public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(, RocksMissing, testing::Values(".sst", "MANIFEST", "CURRENT"));

TEST_P(RocksMissing, AMissingFileLeavesAnEmptyStore) {
  fill_and_close();
  fs::remove(file_named(GetParam()));
  expect_set_aside();
}

}  // namespace
}  // namespace th
