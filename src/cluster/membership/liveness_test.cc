#include "cluster/membership/liveness.h"

#include <gtest/gtest.h>

#include "cluster/testing/test_bed.h"

namespace th::cluster {
namespace {

TEST(Liveness, ANodeThatLagsIsSlowUnlessItsWorkExplainsIt) {
  for (const std::uint32_t slack_percent : {0U, 50U}) {
    Catalog catalog;
    std::vector<Beat> beats;
    for (std::uint32_t id = 1; id <= 5; ++id) {
      catalog.nodes[NodeId(id)].incarnation = Incarnation(1);
      beats.push_back({.member = {NodeId(id), Incarnation(1)}, .slack_percent = 50});
    }
    beats[2].lag_us = 200'000;
    beats[2].slack_percent = slack_percent;
    const Limits limits;
    Liveness liveness(limits);
    for (int sweep = 0; sweep < 10; ++sweep) liveness.observe(catalog, beats, Instant(sweep * limits.sweep_interval));
    EXPECT_EQ(liveness.slow(), slack_percent == 0 ? std::vector<NodeId>() : std::vector{NodeId(3)});
  }
}

struct Clock {
  std::int64_t wall_us;
  std::optional<std::int64_t> error_us;
};

// The first nodes answer a sweep, one for each clock.
void sweep(Liveness& liveness, std::uint32_t nodes, const std::vector<Clock>& clocks) {
  Catalog catalog;
  std::vector<Beat> beats;
  for (std::uint32_t id = 1; id <= nodes; ++id) {
    catalog.nodes[NodeId(id)].incarnation = Incarnation(1);
    if (id > clocks.size()) continue;
    beats.push_back({.member = {NodeId(id), Incarnation(1)}, .wall_us = clocks[id - 1].wall_us});
    beats.back().clock_error_us.set(2, clocks[id - 1].error_us.value_or(Beat::kNoTimeHeard));
  }
  liveness.observe(catalog, beats, Instant());
}

constexpr std::int64_t kRightUs = 50'000'000;
constexpr std::int64_t kOffUs = 10'000'000;

TEST(Liveness, ConfirmsOnlyATimeOnWhichMostClocksAgreeOrHaveAgreed) {
  for (const std::int64_t wrong : {kRightUs - kOffUs, kRightUs + kOffUs}) {
    const std::vector<std::tuple<std::uint32_t, std::vector<Clock>, bool>> cases{
        {1, {{kRightUs, {}}}, true},
        {3, {{kRightUs, {}}, {kRightUs + 300'000, {}}}, true},
        {3, {{wrong, {}}, {kRightUs, {}}, {kRightUs, {}}}, true},
        {3, {{wrong, {}}, {kRightUs, 0}}, true},
        {3, {{wrong, kOffUs}, {kRightUs, {}}}, true},
        {6, {{kRightUs, 0}, {kRightUs, 0}, {kRightUs, {}}}, true},
        {3, {{wrong, {}}, {kRightUs, {}}}, false},
        {3, {{wrong, 0}, {kRightUs, 0}}, false},  // One has drifted, with its monotonic clock.
        {3, {{wrong, 3 * kOffUs}, {kRightUs, {}}}, false},
        {6, {{kRightUs, {}}, {kRightUs, {}}, {kRightUs, {}}}, false},
    };
    for (const auto& [nodes, clocks, is_known] : cases) {
      const Limits limits;
      Liveness liveness(limits);
      sweep(liveness, nodes, clocks);
      EXPECT_EQ(liveness.confirms_time(kRightUs, 0, Instant()), is_known) << nodes << " " << clocks[0].wall_us;
      EXPECT_EQ(liveness.confirms_time(wrong, 0, Instant()), false);
    }
  }
}

TEST(Liveness, ConfirmsNoStretchThatHadADoubt) {
  const Limits limits;
  Liveness liveness(limits);
  EXPECT_EQ(liveness.confirms_time(kRightUs, 0, Instant()), std::nullopt);
  sweep(liveness, 3, {{kRightUs, {}}});
  sweep(liveness, 3, {{kRightUs, {}}, {kRightUs, {}}});
  EXPECT_EQ(liveness.confirms_time(kRightUs, kRightUs - 1, Instant()), false);
  EXPECT_EQ(liveness.confirms_time(kRightUs + kOffUs, kRightUs, Instant(Duration(kOffUs))), true);
}

TEST(Liveness, OnlyAClockThatDiffersCastsDoubtOnAKnownTime) {
  const Limits limits;
  Liveness liveness(limits);
  sweep(liveness, 3, {{kRightUs, {}}, {kRightUs, {}}});
  sweep(liveness, 3, {{kRightUs, {}}});
  EXPECT_EQ(liveness.confirms_time(kRightUs, 0, Instant()), true);
  sweep(liveness, 3, {{kRightUs + kOffUs, {}}});
  EXPECT_EQ(liveness.confirms_time(kRightUs, 0, Instant()), false);
}

TEST(Liveness, AStallOfTheDisksLeavesNoTimeInDoubt) {
  for (const std::uint32_t nodes : {1U, 3U}) {
    TestBed bed;
    ASSERT_TRUE(bed.start(nodes, 1));
    bed.world.run_for(3s);
    const std::uint32_t leader = bed.leader_of(kCatalogGroup);
    const auto wall_us = [&] { return bed.loop(leader).wall_us(); };
    const std::int64_t before_us = wall_us();
    for (const std::uint32_t id : bed.running()) bed.host(id).stall(Pool::request);  // It stores the catalog.
    bed.cluster(leader).change(PutPrincipal{"reader"}, [](const Result<Unheard>& /*outcome*/) {});
    bed.world.run_for(4s);
    for (const std::uint32_t id : bed.running()) bed.host(id).stall(Pool::request, false);
    bed.world.run_for(3s);
    EXPECT_EQ(bed.cluster(leader).confirms_time(wall_us(), before_us), true) << nodes;
  }
}

TEST(Liveness, SilentNodesDoNotTipTheAgreedTime) {
  const auto agree = [](std::uint32_t nodes, const std::vector<Clock>& clocks) {
    const Limits limits;
    Liveness liveness(limits);
    sweep(liveness, nodes, clocks);
    return liveness.agreed_us();
  };
  for (const std::int64_t wrong : {40, 60}) {
    EXPECT_EQ(agree(3, {{wrong, 10}, {50, 0}}), 50);
    EXPECT_EQ(agree(3, {{wrong, {}}, {50, 0}}), 50);
    EXPECT_EQ(agree(3, {{wrong, 10}, {50, {}}}), 50);
    EXPECT_EQ(agree(4, {{wrong, {}}, {50, {}}, {50, {}}}), 50);
    EXPECT_EQ(agree(5, {{wrong, 10}, {wrong, {}}, {50, 0}}), 50);
    // Most clocks were wrong, and have been put right.
    EXPECT_EQ(agree(3, {{wrong, 0}, {50, 10}, {50, 10}}), 50);
    EXPECT_EQ(agree(4, {{wrong, 0}, {50, 10}, {50, 10}}), 50);
    EXPECT_EQ(agree(4, {{wrong, 0}, {50, 0}}), std::nullopt);
  }
}

}  // namespace
}  // namespace th::cluster
