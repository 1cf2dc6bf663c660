#include "query/run/meter.h"

#include <gtest/gtest.h>

#include <thread>

namespace th::query {
namespace {

constexpr std::uint64_t kMillisecond = 1'000'000;

TEST(Meter, StopsOnceNobodyWaits) {
  std::atomic<bool> withdrawn = false;
  Meter meter({.budget = {.cpu_ms = 60'000}, .time_left = 1h, .withdrawn = &withdrawn});
  EXPECT_TRUE(meter.spend(kMillisecond));
  withdrawn = true;
  const Result<> spent = meter.spend(kMillisecond);
  ASSERT_FALSE(spent);
  EXPECT_EQ(spent.error().reason, "withdrawn");
}

TEST(Meter, TheDeadlineAlsoPassesWhileTheThreadHasNoCore) {
  Meter meter({.budget = {.cpu_ms = 150}, .time_left = 200ms});
  std::this_thread::sleep_for(200ms);
  Result<> spent;
  while (spent) spent = meter.spend(kMillisecond);
  EXPECT_EQ(spent.error().reason, "slow_function");
}

}  // namespace
}  // namespace th::query
