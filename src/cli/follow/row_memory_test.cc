#include "cli/follow/row_memory.h"

#include <gtest/gtest.h>

#include "base/hash.h"

namespace th::follow {
namespace {

TEST(RowLanes, ASampleShowsThatRowsHaveMoved) {
  RowLanes lanes(100);
  int moved = 0;
  for (const std::uint32_t lane : {0, 0, 1}) {
    EXPECT_EQ(moved, 0);
    for (int row = 0; row < 10'000; ++row) moved += lanes.note(checksum(std::to_string(row)), lane) == 0U ? 1 : 0;
  }
  EXPECT_GT(moved, 10);
}

TEST(Replays, OnlyAnEventThatWasSeenIsOvertaken) {
  Replays replays(2);
  EXPECT_FALSE(replays.is_overtaken(1, {10, 100}));
  EXPECT_FALSE(replays.is_overtaken(2, {15, 150}));
  EXPECT_FALSE(replays.is_overtaken(1, {20, 200}));
  EXPECT_TRUE(replays.is_overtaken(1, {10, 100}));
  EXPECT_FALSE(replays.is_overtaken(1, {20, 200}));
  EXPECT_FALSE(replays.is_overtaken(1, {10, 101}));  // Of a restored database.
}

}  // namespace
}  // namespace th::follow
