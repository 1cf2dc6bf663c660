#include "shard/host/window_room.h"

#include <gtest/gtest.h>

namespace th {
namespace {

TEST(WindowRoom, ALoneOrderIsRefusedOnlyForGood) {
  MemoryAccount account;
  account.set_bound(512_MiB, [] {});
  account.review([] { return 200_MiB; });
  const WindowRoom::Holders holders = std::make_shared<std::monostate>();
  WindowRoom room(holders, account);
  EXPECT_TRUE(room.reserve(200_MiB, 8, 12).has_value());
  const Result<> beyond = room.reserve(300_MiB, 12, 12);
  ASSERT_FALSE(beyond.has_value());
  EXPECT_TRUE(beyond.error().code == Code::budget);
}

TEST(WindowRoom, AScanThatWaitsOnlyForItsOwnWindowsIsRefusedForGood) {
  MemoryAccount account;
  account.set_bound(512_MiB, [] {});
  const WindowRoom::Holders holders = std::make_shared<std::monostate>();
  const auto is_final = [&](std::uint64_t held_bytes) {
    WindowRoom room(holders, account);
    EXPECT_TRUE(room.reserve(held_bytes, 8, 12).has_value());
    return !room.explain({Code::unavailable, kNoMemory}).retryable();
  };
  EXPECT_TRUE(is_final(200_MiB));
  EXPECT_FALSE(is_final(10_MiB));
  MemoryAccount::Lease other_work(account);
  ASSERT_TRUE(other_work.grow_to(20_MiB).has_value());
  EXPECT_FALSE(is_final(200_MiB));
}

}  // namespace
}  // namespace th
