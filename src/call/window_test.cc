#include "call/window.h"

#include <gtest/gtest.h>

namespace th {
namespace {

using Kind = Window::Ending::Kind;

class WindowTest : public testing::Test {
 protected:
  // Ends each of `among` running calls after `took`, and starts another in its place.
  void run_round(std::size_t among, Duration took, Duration work = 0ms, Kind kind = Kind::finished) {
    while (passes_.size() < among) passes_.push_back(window_.start(now_));
    now_ += took;
    for (Window::Pass& pass : passes_) {
      window_.end(pass, now_, {kind, work});
      pass = window_.start(now_);
    }
  }

  double size() const { return 1000 * (window_.time_when_full() * 1.0 / window_.time_to_end(1000)); }

  Window window_{200ms};
  Instant now_;
  std::vector<Window::Pass> passes_;
};

TEST_F(WindowTest, GrowsToWhatEndsWithinTheTarget) {
  for (int round = 0; round < 2; ++round) run_round(100, 50ms, 10ms);
  EXPECT_NEAR(size(), 425, 1);
}

TEST_F(WindowTest, OneSlowRoundLeavesItAndASecondShrinksIt) {
  for (int round = 0; round < 2; ++round) run_round(100, 200ms);
  run_round(100, 500ms);
  EXPECT_NEAR(size(), 105, 1);
  for (int round = 0; round < 2; ++round) run_round(100, 500ms);
  EXPECT_NEAR(size(), 45, 1);
}

TEST_F(WindowTest, CallsThatRunOutOfLittleTimeShrinkIt) {
  for (int round = 0; round < 2; ++round) run_round(100, 200ms);
  for (int round = 0; round < 3; ++round) run_round(100, 150ms, 0ms, Kind::timed_out);
  EXPECT_NEAR(size(), 55, 1);
}

TEST_F(WindowTest, ACallsOwnWorkIsNoWait) {
  for (int round = 0; round < 5; ++round) run_round(100, 700ms, 650ms);
  EXPECT_GT(size(), 100);
}

TEST_F(WindowTest, CallsThatSayNothingOfTheLoadOnlyMakeRoom) {
  const double before = size();
  for (int round = 0; round < 5; ++round) run_round(10, 1ms, 0ms, Kind::untelling);
  EXPECT_EQ(size(), before);
  EXPECT_EQ(window_.running(), 10U);
}

}  // namespace
}  // namespace th
