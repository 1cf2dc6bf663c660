#include <gtest/gtest.h>

#include <set>

#include "sim/stage.h"

namespace th::sim {
namespace {

// The first scrubs begin a minute after the start.
TEST(Scale, AnIdleHostTalksToItsPeersAndAFewOthers) {
  constexpr std::uint32_t kGateways = 3;
  Stage stage(1, {.nodes = kGateways + 24, .gateways = kGateways, .partitions = 96, .zones = 3});
  ASSERT_TRUE(stage.set_up());
  stage.bed.world().run_for(10s);
  ASSERT_LT(stage.bed.world().elapsed(), 50s);
  std::map<NodeId, std::set<NodeId>> reached;
  stage.bed.net().intercept([&reached](const fake::Packet& packet) {
    if (packet.from != packet.to) reached[packet.from].insert(packet.to);
    return fake::Verdict::deliver;
  });
  stage.bed.world().run_for(70s - stage.bed.world().elapsed());
  stage.bed.net().intercept(nullptr);
  const NodeId catalogs_leader = stage.bed.leader(kCatalogGroup);
  for (const auto& [node, others] : reached) {
    if (node.value > kGateways && node != catalogs_leader) EXPECT_LE(others.size(), 6 + kGateways + 2) << node.value;
  }
}

}  // namespace
}  // namespace th::sim
