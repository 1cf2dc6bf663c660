#include "cluster/membership/liveness.h"

#include <gtest/gtest.h>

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

TEST(Liveness, SilentNodesDoNotTipTheAgreedTime) {
  struct Clock {
    std::int64_t wall_us;
    std::optional<std::int64_t> error_us;
  };
  const auto agree = [](std::uint32_t nodes, const std::vector<Clock>& clocks) {
    Catalog catalog;
    std::vector<Beat> beats;
    for (std::uint32_t id = 1; id <= nodes; ++id) {
      catalog.nodes[NodeId(id)].incarnation = Incarnation(1);
      if (id > clocks.size()) continue;
      beats.push_back({.member = {NodeId(id), Incarnation(1)}, .wall_us = clocks[id - 1].wall_us});
      beats.back().clock_error_us.set(2, clocks[id - 1].error_us.value_or(1));
    }
    const Limits limits;
    Liveness liveness(limits);
    liveness.observe(catalog, beats, Instant());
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
