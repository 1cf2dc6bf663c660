#include "call/throttle.h"

#include <gtest/gtest.h>

namespace th {
namespace {

// A loop on which each admitted call leaves 1 ms of work.
struct BusyLoop {
  // Returns how many were admitted.
  int offer(int calls, Duration spacing) {
    int admitted = 0;
    for (int i = 0; i < calls; ++i) {
      now += spacing;
      rested += std::max(spacing - queued, Duration{});
      queued = std::max(queued - spacing, Duration{});
      if (!throttle.admit(now, rested)) continue;
      queued += 1ms;
      ++admitted;
    }
    return admitted;
  }

  Throttle throttle;
  Instant now{1h};
  Duration rested{1h};
  Duration queued{};
};

TEST(Throttle, AdmitsAllThatTheLoopCanCarryAndAShortBurst) {
  BusyLoop loop;
  EXPECT_EQ(loop.offer(4000, 1250us), 4000);
  EXPECT_EQ(loop.offer(30, 10us), 30);
  EXPECT_EQ(loop.offer(1000, 2ms), 1000);
}

TEST(Throttle, HoldsMostOfTheCapacityUnderOverloadAndThenLetsGo) {
  BusyLoop loop;
  loop.offer(12'000, 333us);
  EXPECT_GT(loop.offer(30'000, 333us), 8500);
  EXPECT_LT(loop.queued, 50ms);
  loop.offer(500, 2ms);
  EXPECT_EQ(loop.offer(1000, 2ms), 1000);
}

}  // namespace
}  // namespace th
