#include "sim/overload.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace th::sim {
namespace {

// Rates that each bottleneck holds with some room. `tallysim --overload 12` finds 2,170, 700 and 570.
const std::map<Bottleneck, double> kGoodputs{
    {Bottleneck::scans, 1150}, {Bottleneck::relays, 420}, {Bottleneck::gateways, 475}};

LoadOutcome run(Bottleneck bottleneck, std::string_view name) {
  const auto cases = load_cases(kGoodputs.at(bottleneck));
  const auto found = std::ranges::find(cases, name, [](const auto& one) { return std::string_view(one.first); });
  return offer({.bottleneck = bottleneck}, found->second).value();
}

class Overload : public testing::TestWithParam<Bottleneck> {
 protected:
  void SetUp() override {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
    GTEST_SKIP() << "the sanitizers do not follow the simulator's switches between stacks";
#endif
  }
};

TEST_P(Overload, TenTimesTheGoodputWithRetriesKeepsIt) {
  const double goodput = kGoodputs.at(GetParam());
  const LoadOutcome outcome = run(GetParam(), "10x-retries");
  SCOPED_TRACE(describe(outcome, goodput));
  EXPECT_GE(outcome.mean_on_time(), 0.9 * goodput);
  EXPECT_GE(std::ranges::min(outcome.on_time), 0.7 * goodput);
  EXPECT_LE(outcome.refusal_p99, 800ms + 50ms) << "a refusal is held until the deadline";
  EXPECT_LE(outcome.attempts, 1.01 * outcome.offered);
  EXPECT_FALSE(outcome.misses.contains("late"));
  EXPECT_LE(outcome.write_p99, 200ms);
  EXPECT_LE(outcome.recovery, 2s);
  EXPECT_EQ(outcome.elections, 0U);
}

TEST_P(Overload, SpikesFaultsAndADearCallCostNoCall) {
  for (const char* name :
       {"spikes", "burst", "host-paused", "relay-link", "gateway-link", "relay-stall", "gateway-stall", "dear"}) {
    const LoadOutcome outcome = run(GetParam(), name);
    EXPECT_EQ(outcome.missed(), 0U) << name << ": " << describe(outcome, kGoodputs.at(GetParam()));
  }
}

TEST_P(Overload, AGreedyPrincipalCostsAnotherNoCall) {
  const LoadOutcome outcome = run(GetParam(), "greedy");
  EXPECT_LE(outcome.missed() * 1000, outcome.offered) << describe(outcome, kGoodputs.at(GetParam()));
}

class Fleet : public Overload {};

TEST_F(Fleet, MissesNoCallWhileHostsLoseMostOfTheirTime) {
  const Load load{.calm = 200, .phases = {{200, 12s}}, .hedges = true, .fault = LoadFault::theft};
  const LoadOutcome outcome = offer({.hosts = 21, .is_fleet = true}, load).value();
  EXPECT_EQ(outcome.missed(), 0U) << describe(outcome, 440);
  EXPECT_LE(outcome.median, 100ms);
}

TEST_F(Fleet, MissesNoCallOnSharedMachinesThatAreSlowInClumps) {
  const Load load{.calm = 100, .phases = {{100, 12s}}, .hedges = true, .fault = LoadFault::clumped_theft};
  const LoadOutcome outcome = offer({.hosts = 42, .is_fleet = true, .subrequest = 3200us}, load).value();
  EXPECT_EQ(outcome.missed(), 0U) << describe(outcome, 200);
}

TEST_F(Fleet, MissesNoCallWhileSixHostsRestartInTurn) {
  const Load load{.calm = 200, .phases = {{200, 15s}}, .fault = LoadFault::rolling_restart};
  const LoadOutcome outcome = offer({.hosts = 6, .is_fleet = true, .subrequest = 2000us}, load).value();
  EXPECT_EQ(outcome.missed(), 0U) << describe(outcome, 400);
  EXPECT_GE(outcome.elections, 2 * 24U) << "each partition has left and come back";
}

// A known issue, so this fails once no call is missed: journal/bugs/slow-machines-make-calls-late.md.
TEST_F(Fleet, StillMissesCallsOnSharedMachinesThatAreSlowInClumps) {
  const Load load{.calm = 100, .phases = {{100, 12s}}, .hedges = true, .fault = LoadFault::clumped_theft};
  unsigned missed = 0;
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const LoadShape shape{.seed = seed, .hosts = 42, .is_fleet = true, .subrequest = 3200us};
    const LoadOutcome outcome = offer(shape, load).value();
    missed += outcome.missed();
  }
  EXPECT_GT(missed, 0U);
}

// A known issue, so this fails once no call is missed: journal/bugs/rolling-restart-misses-calls.md.
TEST_F(Fleet, StillMissesCallsWhileSixHostsRestartInTurn) {
  const Load load{.calm = 200, .phases = {{200, 15s}}, .fault = LoadFault::rolling_restart};
  unsigned missed = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    const LoadOutcome outcome = offer({.seed = seed, .hosts = 6, .is_fleet = true, .subrequest = 2000us}, load).value();
    missed += outcome.missed();
  }
  EXPECT_GT(missed, 0U);
}

// A known issue, so this fails once no call is missed: journal/bugs/a-cold-taker-makes-calls-late.md.
TEST_F(Fleet, StillMissesCallsAfterAHandOverToAColdFollower) {
  const Load load{.calm = 200, .phases = {{200, 5s}}, .fault = LoadFault::hand_over};
  LoadShape shape{.hosts = 6, .is_fleet = true, .subrequest = 1000us};
  const LoadOutcome warm = offer(shape, load).value();
  ASSERT_EQ(warm.missed(), 0U) << describe(warm, 400);
  ASSERT_GT(warm.elections, 0U);
  shape.cold_partition = 2s;
  EXPECT_GT(offer(shape, load).value().missed(), 0U);
}

class ManyDoors : public Overload {};

TEST_F(ManyDoors, DoNotMultiplyTheRetriesOfAStorm) {
  const double goodput = kGoodputs.at(Bottleneck::scans);
  const LoadOutcome outcome =
      offer({.gateways = 12}, {.calm = goodput / 2, .phases = {{3 * goodput, 4s}}, .retries = true}).value();
  SCOPED_TRACE(describe(outcome, goodput));
  EXPECT_LE(outcome.attempts, 2 * outcome.offered);
  EXPECT_GE(outcome.mean_on_time(), 0.8 * goodput);
}

TEST_F(ManyDoors, GiveTheHostsNoRepeatsOfCallsThatWaitAtAnother) {
  constexpr double kCapacity = 2000;
  const LoadOutcome outcome =
      offer({}, {.calm = kCapacity / 3, .phases = {{3 * kCapacity, 4s}}, .hedges = true}).value();
  SCOPED_TRACE(describe(outcome, kCapacity));
  EXPECT_GE(std::ranges::min(outcome.on_time), 0.9 * kCapacity);
}

INSTANTIATE_TEST_SUITE_P(Bottlenecks, Overload,
                         testing::Values(Bottleneck::scans, Bottleneck::relays, Bottleneck::gateways));

}  // namespace
}  // namespace th::sim
