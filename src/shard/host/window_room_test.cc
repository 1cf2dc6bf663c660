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

}  // namespace
}  // namespace th
