#include "call/unrest.h"

#include <gtest/gtest.h>

namespace th {
namespace {

TEST(Unrest, BeginsAfterATenthOfASecondWithoutRestAndEndsWithRest) {
  Unrest unrest;
  Instant now{1h};
  Duration rested{1h};
  const auto run = [&](int milliseconds, Duration rest_in_each) {
    bool restless = false;
    for (int turn = 0; turn < milliseconds; ++turn) restless = unrest.check(now += 1ms, rested += rest_in_each);
    return restless;
  };
  EXPECT_FALSE(run(1000, 200us));
  EXPECT_FALSE(run(60, 0us));
  EXPECT_TRUE(run(100, 50us));
  EXPECT_FALSE(run(50, 200us));
}

TEST(Unrest, TheTimeBeforeTheLoopStartedDoesNotCount) { EXPECT_FALSE(Unrest().check(Instant(100h), 1s)); }

}  // namespace
}  // namespace th
