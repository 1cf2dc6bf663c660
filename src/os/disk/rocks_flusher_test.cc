// RocksStore after the disk has refused a flush. A limit on the size of files stands for the full disk.

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <functional>
#include <future>
#include <random>

#include "base/check.h"
#include "os/disk/local_files.h"
#include "os/disk/rocks_store.h"
#include "os/loop/test_support.h"

namespace th {
namespace {

class RocksAfterAFault : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(store->write({{"first", noise(0)}}));
    ASSERT_FALSE(flushes_without_room());
    ASSERT_TRUE(test::eventually([&] { return store->flush().has_value(); }));
  }

  bool flushes_without_room() {
    return with_small_files([&] { return store->flush().has_value(); });
  }

  static bool with_small_files(const std::function<bool()>& work) {
    rlimit before{};
    TH_CHECK(getrlimit(RLIMIT_FSIZE, &before) == 0 && std::signal(SIGXFSZ, SIG_IGN) != SIG_ERR);
    const rlimit small{1_MiB, before.rlim_max};
    TH_CHECK(setrlimit(RLIMIT_FSIZE, &small) == 0);
    const bool done = work();
    TH_CHECK(setrlimit(RLIMIT_FSIZE, &before) == 0);
    return done;
  }

  static Bytes noise(int seed) {
    Bytes bytes(2_MiB, '\0');
    std::ranges::generate(bytes, std::independent_bits_engine<std::mt19937, 7, std::uint16_t>(seed));
    return bytes;
  }

  test::TempFolder folder;
  Limits limits;
  std::optional<RocksStore> store{std::in_place, folder / "results", limits};
};

TEST_F(RocksAfterAFault, AFlushThatTheDiskRefusesFailsAgain) {
  for (int turn = 1; turn < 4; ++turn) {
    ASSERT_TRUE(store->write({{"key", noise(turn)}}));
    ASSERT_FALSE(flushes_without_room());
    ASSERT_TRUE(test::eventually([&] { return store->flush().has_value(); }));
  }
}

TEST_F(RocksAfterAFault, FlushesGoOnWhileEveryCompactionFails) {
  std::future<bool> flushed;
  EXPECT_TRUE(with_small_files([&] {
    flushed = std::async(std::launch::async, [&] {
      const Bytes value = noise(1).substr(0, 200_KiB);
      for (int turn = 0; turn < 110; ++turn) {
        if (!store->write({{"a", ""}, {fmt::format("key {}", turn), value}}) || !store->flush()) return false;
      }
      return true;
    });
    return flushed.wait_for(30s) == std::future_status::ready;
  }));
  EXPECT_TRUE(flushed.get());
}

TEST_F(RocksAfterAFault, WhatWasFlushedSurvivesAStop) {
  ASSERT_TRUE(store->write({{"key", noise(1)}}) && store->erase_range("f", "g") && store->flush());
  store.emplace(folder / "results", limits);
  EXPECT_TRUE(store->get("key").value() == noise(1));
  EXPECT_FALSE(store->get("first").value().has_value());
}

TEST_F(RocksAfterAFault, AnErasedValueLeavesTheFiles) {
  for (int turn = 1; turn < 6; ++turn) {
    const Bytes secret = noise(turn).substr(0, 40);
    ASSERT_TRUE(store->write({{"key", secret}}) && store->flush());
    ASSERT_TRUE(store->write({{"key", ""}, {"other", noise(-turn)}}) && store->flush());
    ASSERT_TRUE(test::eventually([&] { return store->forget_history({"key"}).has_value(); }));
    for (const auto& file : std::filesystem::directory_iterator(folder / "results"))
      ASSERT_FALSE(read_local_file(file.path()).value_or("").contains(secret)) << file;
  }
}

}  // namespace
}  // namespace th
