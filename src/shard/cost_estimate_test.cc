#include "shard/cost_estimate.h"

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

}  // namespace
}  // namespace th
