#include "base/background.h"

#include <gtest/gtest.h>

#include "base/background_testing.h"

namespace th {
namespace {

TEST(BackgroundWork, StopsGivingWayOnceItsPatienceHasRunOut) {
  FakeBudget budget;
  const BackgroundWork work;
  BackgroundWork::give_way();
  budget.room = false;
  for (int slice = 0; slice < 5; ++slice) BackgroundWork::give_way();
  EXPECT_EQ(budget.waits, 2);
}

}  // namespace
}  // namespace th
