#include "base/write_budget.h"

#include <gtest/gtest.h>

namespace th {
namespace {

TEST(WriteBudget, AQuietNodeWritesAtOnceAndABusyOneOnABeat) {
  WriteBudget budget(2ms, 10ms);
  const Instant now(1h);
  budget.spend(100, now);
  EXPECT_EQ(budget.wait(now), 0ms);
  budget.spend(4, now);
  EXPECT_EQ(budget.wait(now), 8ms);
  budget.spend(300, now + 8ms);
  EXPECT_EQ(budget.wait(now + 8ms), 10ms);
  budget.spend(4, now + 1s);
  EXPECT_EQ(budget.wait(now + 1s), 0ms);
}

}  // namespace
}  // namespace th
