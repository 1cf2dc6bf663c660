#include "os/process/background_budget.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>

#include "base/metrics.h"

namespace th {
namespace {

class Budget : public testing::Test {
 protected:
  static Duration cpu_of_thread() { return SpareTimeBudget().cost_of_thread(); }

  static void spend(Duration cost) {
    for (const Duration end = cpu_of_thread() + cost; cpu_of_thread() < end;) {
    }
  }

  // Enough for the longest rest.
  static void run_up_a_debt() {
    in_the_background([] { spend(SpareTimeBudget::kLongestRest / SpareTimeBudget::kRestPerCost); })();
  }

  std::atomic<bool> calls_queue_ = true;
  Metrics metrics_;
  std::optional<SpareTimeBudget::Watch> watch_{std::in_place, metrics_, [this] { return calls_queue_.load(); }};
};

TEST_F(Budget, AllWorkRestsForTheCostOfAnyUntilCallsLeaveAGap) {
  EXPECT_TRUE(BackgroundWork::may_start());
  std::async(run_up_a_debt).get();
  EXPECT_FALSE(BackgroundWork::may_start());
  calls_queue_ = false;
  EXPECT_TRUE(BackgroundWork::may_start());
  calls_queue_ = true;
  EXPECT_TRUE(BackgroundWork::may_start());
}

TEST_F(Budget, WorkGetsOnAtAThirtiethWhileCallsQueue) {
  const auto began = std::chrono::steady_clock::now();
  const BackgroundWork work;
  for (int slice = 0; slice < 5; ++slice) {
    spend(2ms);
    BackgroundWork::give_way();
  }
  EXPECT_GE(std::chrono::steady_clock::now() - began, 10ms * SpareTimeBudget::kRestPerCost);
}

TEST_F(Budget, OnlyBackgroundWorkGivesWayAndNoneToANodeThatHasStopped) {
  run_up_a_debt();
  BackgroundWork::give_way();
  auto waiting = std::async(in_the_background(BackgroundWork::give_way));
  EXPECT_EQ(waiting.wait_for(50ms), std::future_status::timeout);
  watch_.reset();
  EXPECT_EQ(waiting.wait_for(SpareTimeBudget::kLongestRest / 2), std::future_status::ready);
}

}  // namespace
}  // namespace th
