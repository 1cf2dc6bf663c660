#include "sim/zone_loss.h"

#include <gtest/gtest.h>

#include "base/limits.h"

namespace th::sim {
namespace {

class LosingAZone : public testing::TestWithParam<std::tuple<ZoneFault, bool>> {};

// A call that takes as long as a suspicion has waited for a dead node.
TEST_P(LosingAZone, MissesNoCallAndDelaysThemForOneSecond) {
  const auto [fault, forces_relays] = GetParam();
  const Result<ZoneLoss> loss =
      measure_zone_loss({.hosts = 60, .fault = fault, .calls_per_s = 40, .forces_relays = forces_relays});
  ASSERT_TRUE(loss) << loss.error().detail;
  ASSERT_GE(loss->seconds.size(), 20);
  for (const auto& [number, second] : loss->seconds) {
    SCOPED_TRACE(number);
    EXPECT_EQ(second.missed, 0);
    if (number > 0) EXPECT_LT(second.slowest, Limits().suspect_after);
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, LosingAZone,
                         testing::Combine(testing::Values(ZoneFault::killed, ZoneFault::without_power,
                                                          ZoneFault::cut_off),
                                          testing::Bool()));

}  // namespace
}  // namespace th::sim
