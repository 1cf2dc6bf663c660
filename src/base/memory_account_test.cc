#include "base/memory_account.h"

#include <gtest/gtest.h>

#include <random>

namespace th {
namespace {

class Memory : public testing::Test {
 protected:
  Memory() {
    account_.set_bound(2_GiB, [] {});
  }

  void review() {
    account_.review([this] { return other_ + cached_ + account_.leased_bytes(); });
  }

  MemoryAccount account_;
  std::uint64_t other_ = 50_MiB;
  std::uint64_t cached_ = 768_MiB;
  std::uint64_t allowed_ = 0;
  MemoryAccount::Cache cache_{[this] { return cached_; },
                              [this](std::uint64_t most) { cached_ = std::min(cached_, allowed_ = most); }, account_};
};

TEST_F(Memory, CachesGiveWayAndLargeWorkIsRefusedBeforeSmall) {
  review();
  MemoryAccount::Lease first(account_);
  MemoryAccount::Lease second(account_);
  ASSERT_TRUE(first.grow_to(1_GiB));
  EXPECT_EQ(cached_, 384_MiB);
  EXPECT_EQ(second.grow_to(1_GiB).error().reason, kNoMemory);
  ASSERT_TRUE(second.grow_to(128_MiB));
  EXPECT_TRUE(second.grow_to(129_MiB).error().retryable());
  EXPECT_TRUE(MemoryAccount::Lease(account_).grow_to(MemoryAccount::kSmallBytes));

  first.shrink_to(0);
  EXPECT_TRUE(second.grow_to(1_GiB));
  second.shrink_to(0);
  review();
  EXPECT_GT(allowed_, 768_MiB);
}

TEST_F(Memory, N2LargeWorkTakesNothingFromCachesThatCheapCallsUse) {
  for (int call = 0; call < 1000; ++call) ASSERT_TRUE(MemoryAccount::Lease(account_).grow_to(1_MiB));
  account_.take_stock();
  review();
  MemoryAccount::Lease lease(account_);
  EXPECT_TRUE(lease.grow_to(640_MiB));
  EXPECT_EQ(lease.grow_to(641_MiB).error().reason, kNoMemory);
  review();
  EXPECT_EQ(cached_, 768_MiB);
  account_.take_stock();
  EXPECT_TRUE(lease.grow_to(1_GiB));
}

TEST_F(Memory, AStepThatCannotWaitDisplacesCachesAndHoldsUpOtherWork) {
  review();
  MemoryAccount::Lease step(account_);
  step.insist_on(1200_MiB);
  EXPECT_LE(cached_, 208_MiB);
  EXPECT_EQ(MemoryAccount::Lease(account_).grow_to(16_MiB).error().reason, kNoMemory);
  step.shrink_to(0);
  EXPECT_TRUE(MemoryAccount::Lease(account_).grow_to(16_MiB));
}

TEST_F(Memory, ManySmallLeasesMindTheRestOfTheProcess) {
  other_ = 1_GiB;
  review();
  std::vector<MemoryAccount::Lease> leases;
  while (leases.emplace_back(account_).grow_to(MemoryAccount::kSmallBytes)) review();
  EXPECT_GT(account_.leased_bytes(), 512_MiB);
  EXPECT_LE(other_ + cached_ + account_.leased_bytes(), 2_GiB);
}

TEST_F(Memory, WhatCanNeverFitIsNotWorthARetry) {
  EXPECT_EQ(MemoryAccount::Lease(account_).grow_to(1200_MiB).error().code, Code::budget);
  EXPECT_EQ(account_.leased_bytes(), 0);
}

TEST_F(Memory, N3TheSumStaysWithinTheBound) {
  std::mt19937_64 random(1);  // NOLINT(*-msc*)
  std::vector<MemoryAccount::Lease> leases;
  while (leases.size() < 20) leases.emplace_back(account_);
  for (other_ = 0; other_ <= 1500_MiB; other_ += 100_MiB) {
    for (auto& lease : leases) lease.shrink_to(0);
    for (int step = 0; step < 1000; ++step) {
      review();
      cached_ = std::min(allowed_, cached_ + random() % 64_MiB);
      review();
      MemoryAccount::Lease& lease = leases[random() % leases.size()];
      const std::uint64_t size_bytes = random() % (1_GiB >> random() % 12);
      lease.shrink_to(size_bytes);
      ASSERT_TRUE(lease.grow_to(size_bytes) || size_bytes > MemoryAccount::kSmallBytes);
      ASSERT_LE(other_ + cached_ + account_.leased_bytes(), 2_GiB);
    }
  }
}

}  // namespace
}  // namespace th
