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

}  // namespace
}  // namespace th::cluster
