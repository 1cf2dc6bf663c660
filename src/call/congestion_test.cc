#include "call/congestion.h"

#include <gtest/gtest.h>

namespace th {
namespace {

Backlog backlog(Duration wait, std::uint64_t tasks) { return {.wait_us = wait.count(), .tasks = tasks}; }

TEST(Congestion, FollowsTheWorstSwampedHostUntilItHasBeenQuietForAWhile) {
  Congestion congestion;
  const Instant now{1h};
  congestion.note(backlog(90ms, 100), now);
  congestion.note(backlog(20ms, 100), now + 100ms);
  EXPECT_EQ(congestion.wait(now + 500ms), 90ms);
  EXPECT_EQ(congestion.wait(now + 2s), 0ms);
  congestion.note(backlog(20ms, 100), now + 2s);
  EXPECT_EQ(congestion.wait(now + 2s), 20ms);
}

TEST(Congestion, AFewLongTasksSwampNoHost) {
  Congestion congestion;
  const Instant now{1h};
  congestion.note(backlog(500ms, 5), now);
  EXPECT_EQ(congestion.wait(now), 0ms);
}

TEST(Congestion, RoundTripsCountOnlyIfNearlyAllAreSlow) {
  const auto wait_after = [](int slow_of_ten) {
    Congestion congestion;
    const Instant now{1h};
    for (int order = 0; order < 10; ++order) congestion.note_round_trip(order < slow_of_ten ? 200ms : 5ms, now);
    return congestion.wait(now + 500ms);
  };
  EXPECT_LT(wait_after(5), 10ms);
  EXPECT_GT(wait_after(10), 190ms);
}

}  // namespace
}  // namespace th
