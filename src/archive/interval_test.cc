#include "archive/interval.h"

#include <gtest/gtest.h>

namespace th::archive {
namespace {

Point at(std::int64_t epoch_s, std::int64_t time_s) { return {Epoch(epoch_s * 1'000'000), time_s * 1'000'000}; }

std::optional<bool> is_in_time(const Interval& interval, Point command, std::int64_t time_s) {
  return interval.is_in_time(command, time_s * 1'000'000);
}

// In each, the catalog has no leader for a minute, and a command is made in its 30th second.
TEST(Interval, TheEpochsCorrectALeadersClock) {
  const Interval minute{at(1000, 100), at(1060, 160)};
  for (const std::int64_t own_s : {0, 110, 130, 150, 900}) {
    EXPECT_EQ(is_in_time(minute, at(1030, own_s), 129), false) << own_s;
    EXPECT_EQ(is_in_time(minute, at(1030, own_s), 131), true) << own_s;
  }
}

TEST(Interval, AFastClockThatMadeTheEpochsJumpLeavesOnlyItsLeadInDoubt) {
  const Interval minute{at(1000, 100), at(1080, 160)};
  EXPECT_EQ(is_in_time(minute, at(1050, 150), 129), false);
  EXPECT_EQ(is_in_time(minute, at(1050, 150), 140), std::nullopt);
  EXPECT_EQ(is_in_time(minute, at(1050, 150), 151), true);
  EXPECT_EQ(is_in_time(minute, at(1050, 130), 129), false);
  EXPECT_EQ(is_in_time(minute, at(1050, 130), 140), true);
}

TEST(Interval, EpochsThatStoodStillTellNothing) {
  const Interval minute{at(1000, 100), at(1004, 160)};
  EXPECT_EQ(is_in_time(minute, at(1002, 130), 129), false);
  EXPECT_EQ(is_in_time(minute, at(1002, 130), 131), true);
}

}  // namespace
}  // namespace th::archive
