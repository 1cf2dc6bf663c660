#include "shard/sums/keeper_room.h"

#include <gtest/gtest.h>

namespace th::sums {
namespace {

constexpr std::uint64_t kBlocksBytes = 1000_MiB / 3;

// As the keeper uses it, until it rests. Returns how many of the menu's families it then has.
std::size_t settle(Room& room, std::size_t menu, std::uint64_t each_bytes, Instant now) {
  for (int passes = 0; passes < 20; ++passes) {
    const std::size_t count = std::min(room.families(0), menu);
    const Room::Use use{count, count * each_bytes, kBlocksBytes};
    if (!room.is_overrun(use, now) && (count == menu || !room.grow(use, now))) return count;
  }
  ADD_FAILURE() << "it never rests";
  return 0;
}

TEST(Room, TakesAsManyFamiliesAsFitBesideTheBlocks) {
  Room ample;
  EXPECT_EQ(settle(ample, 2000, 1_KiB, {}), 2000U);
  Room scarce;
  EXPECT_NEAR(settle(scarce, 2000, 2_MiB, {}), 500, 1);
}

TEST(Room, HalvesThemIfTheFirstAreFarTooLargeAndTriesAgainOnlyMuchLater) {
  Room room;
  EXPECT_EQ(settle(room, 2000, 100_MiB, {}), 8U);
  EXPECT_EQ(settle(room, 2000, 10000_MiB, {}), 0U);
  EXPECT_EQ(settle(room, 2000, 1_KiB, Instant() + 1min), 0U);
  EXPECT_EQ(settle(room, 2000, 1_KiB, Instant() + 1h), 2000U);
}

TEST(Room, KeepsAllThatARestartFinds) { EXPECT_EQ(Room().families(700), 700U); }

}  // namespace
}  // namespace th::sums
