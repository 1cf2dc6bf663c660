// RocksStore::forget_history() beside the store's other work.

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "base/hash.h"
#include "os/disk/local_files.h"
#include "os/disk/rocks_store.h"
#include "os/loop/test_support.h"
#include "replica/cleared_ranges.h"
#include "results/earlier_ranges.h"
#include "results/records.h"

namespace th {
namespace {

class RocksErasure : public testing::Test {
 protected:
  static Bytes noise(int seed) {
    const Digest digest = sha256(std::to_string(seed));
    return {digest.begin(), digest.end()};
  }

  bool files_hold(const Bytes& bytes) const {
    return std::ranges::any_of(std::filesystem::directory_iterator(folder / "results"), [&](const auto& file) {
      return read_local_file(file.path()).value_or("").contains(bytes);
    });
  }

  test::TempFolder folder;
  Limits limits;
  RocksStore store{folder / "results", limits};
};

TEST_F(RocksErasure, ANodeThatStopsRewritesNoFileAndSaysSo) {
  ASSERT_TRUE(store.write({{"k", noise(1)}}) && store.flush() && store.write({{"k", ""}}) && store.flush());
  store.interrupt();
  EXPECT_FALSE(store.forget_history({"k"}));
  EXPECT_TRUE(files_hold(noise(1)));
}

TEST_F(RocksErasure, ABatchRewritesAFileOnce) {
  const auto newest_file = [&] {
    std::uint64_t number = 0;
    for (const auto& file : std::filesystem::directory_iterator(folder / "results")) {
      if (file.path().extension() == ".sst") number = std::max<std::uint64_t>(number, std::stoull(file.path().stem()));
    }
    return number;
  };
  for (int key = 0; key < 1000; ++key) ASSERT_TRUE(store.write({{fmt::format("k{:04}", key), noise(key)}}));
  ASSERT_TRUE(store.flush());
  std::vector<Bytes> erased;
  for (int key = 0; key < 1000; key += 10) {
    ASSERT_TRUE(store.write({{erased.emplace_back(fmt::format("k{:04}", key)), ""}}));
    if (key % 300 == 0) ASSERT_TRUE(store.flush());
  }
  ASSERT_TRUE(store.flush());
  const std::uint64_t before = newest_file();
  ASSERT_TRUE(store.forget_history(erased));
  EXPECT_LT(newest_file(), before + 20);
  for (int key = 0; key < 1000; key += 5) EXPECT_EQ(files_hold(noise(key)), key % 10 != 0) << key;
}

TEST_F(RocksErasure, ItWorksOnAShortDiskWhileAnExpiredRangeWaitsForItsRewrite) {
  limits.disk_reserve_bytes = std::filesystem::space(folder.path()).available / 4 * 3;
  for (int key = 0; key < 5000; ++key) ASSERT_TRUE(store.write({{fmt::format("k{:04}", key), noise(key)}}));
  ASSERT_TRUE(store.flush());
  // Too small a share to be worth a rewrite.
  ASSERT_TRUE(store.erase_range("k0000", "k0010") && store.flush() && store.reclaim("k0000", "k0010"));
  ASSERT_TRUE(store.write({{"k0005", "again"}, {"k4000", ""}}) && store.flush());
  ASSERT_TRUE(store.forget_history({"k4000"}));
  EXPECT_FALSE(files_hold(noise(4000)));
  EXPECT_EQ(store.get("k0005").value(), "again");
}

TEST_F(RocksErasure, AScanThatBeganEarlierKeepsNothingInTheFiles) {
  ASSERT_TRUE(store.write({{"key", noise(1)}}) && store.flush());
  std::future<bool> forgotten;
  ASSERT_TRUE(store.scan("a", "z", [&](auto /*key*/, auto /*value*/) {
    forgotten = std::async(std::launch::async, [&] {
      return store.write({{"key", ""}}) && store.flush() && store.forget_history({"key"});
    });
    forgotten.wait_for(500ms);
    return true;
  }));
  ASSERT_TRUE(forgotten.get());
  EXPECT_FALSE(files_hold(noise(1)));
}

TEST_F(RocksErasure, ARangeThatAnEarlierReleaseErasedLeavesTheFilesOnce) {
  const results::Keys keys(result_group(3));
  ASSERT_TRUE(store.write({{keys.origin(), encode(std::uint32_t{2})}, {keys.results_begin(), noise(1)}}));
  ASSERT_TRUE(store.flush() && store.erase_range(keys.begin(), keys.end()) && store.flush());
  ASSERT_TRUE(replica::forget_cleared_ranges(store));
  ASSERT_TRUE(files_hold(noise(1)));
  ASSERT_TRUE(results::mark_earlier_ranges(store) && replica::forget_cleared_ranges(store));
  EXPECT_FALSE(files_hold(noise(1)));
  ASSERT_TRUE(results::mark_earlier_ranges(store));
  EXPECT_FALSE(store.get("\x7f" + keys.begin()).value());
}

}  // namespace
}  // namespace th
