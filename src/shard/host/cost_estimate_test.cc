#include "shard/host/cost_estimate.h"

#include <gtest/gtest.h>

namespace th {
namespace {

using namespace std::chrono_literals;

TEST(CostEstimate, IgnoresAColdStartAndBelievesALastingRise) {
  CostEstimate cost;
  cost.add(90ms);
  cost.add(20us);
  EXPECT_EQ(cost.get(), 20us);
  cost.add(100ms);
  cost.add(80ms);
  EXPECT_EQ(cost.get(), 20us);
  cost.add(90ms);
  EXPECT_EQ(cost.get(), 80ms);
}

TEST(CostEstimate, ColdRunsCountOnlyOnceTheyLast) {
  CostEstimate estimate;
  estimate.add(5us);
  Instant now;
  for (int spell = 0; spell < 2; ++spell, now += 1min) {
    for (int i = 0; i < 15; ++i) estimate.add_cold(2ms, now += 100ms);
  }
  EXPECT_EQ(estimate.get(), 5us);
  for (int i = 0; i < 25; ++i) estimate.add_cold(2ms, now += 100ms);
  EXPECT_EQ(estimate.get(), 2ms);
}

}  // namespace
}  // namespace th
