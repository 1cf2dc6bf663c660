#include "cluster/routing/succession.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "catalog/placement.h"

namespace th::cluster {
namespace {

Catalog in_three_zones(std::uint32_t hosts, std::uint32_t each = 4) {
  Catalog catalog{.cluster = ClusterId(1), .version = 1, .partitions = each * hosts, .replicas = 3};
  for (std::uint32_t id = 1; id <= hosts + 3; ++id) {
    const NodeRole role = id <= hosts ? NodeRole::data : NodeRole::gateway;
    catalog.nodes[NodeId(id)] = {Incarnation(1), {.zone = std::to_string(id % 3), .role = role}};
  }
  catalog.placement = plan_placement(catalog, {});
  return catalog;
}

// The most partitions that one host takes over from those that fail.
int largest_legacy(const Catalog& catalog, const std::function<bool(NodeId)>& fails) {
  const std::vector<NodeId> successors = plan_successors(catalog);
  std::map<NodeId, int> legacies;
  int largest = 0;
  for (std::size_t group = kFirstPartitionGroup; group < successors.size(); ++group) {
    if (!fails(catalog.placement[group].front())) continue;
    EXPECT_FALSE(fails(successors[group]));
    largest = std::max(largest, ++legacies[successors[group]]);
  }
  return largest;
}

TEST(Succession, GivesEachOfAHostsFourPartitionsAnotherHostAndSharesAZoneEvenly) {
  for (const std::uint32_t hosts : {6U, 51U, 300U}) {
    const Catalog catalog = in_three_zones(hosts);
    for (std::uint32_t host = 1; host <= hosts; ++host)
      EXPECT_EQ(largest_legacy(catalog, [&](NodeId id) { return id.value == host; }), 1) << hosts;
    EXPECT_EQ(largest_legacy(catalog, [](NodeId id) { return id.value % 3 == 0; }), 2) << hosts;
  }
}

TEST(Succession, AHeavyPartitionFallsToAStandbyAndItsHostInheritsNothing) {
  for (const std::uint32_t hosts : {6U, 51U, 300U}) {
    for (std::size_t heavy = 0; heavy < 24; ++heavy) {
      Catalog catalog = in_three_zones(hosts);
      Loads loads{.weights = std::vector<double>(catalog.partitions, 1)};
      loads.weights[heavy] = 11;
      const auto partitions = std::span(catalog.placement).subspan(kFirstPartitionGroup);
      const std::vector<NodeId> leaders = partition_leaders(catalog, catalog.placement);
      EXPECT_TRUE(level_leaders(partitions, leaders, loads).adds_a_standby);
      const Placement once = catalog.placement;
      EXPECT_FALSE(level_leaders(partitions, leaders, loads).adds_a_standby);
      EXPECT_EQ(catalog.placement, once);

      const NodeId host = partitions[heavy].front();
      const std::vector<NodeId> successors = plan_successors(catalog);
      const NodeId standby = successors[kFirstPartitionGroup + heavy];
      for (std::size_t other = 0; other < partitions.size(); ++other) {
        const NodeId successor = successors[kFirstPartitionGroup + other];
        EXPECT_NE(partitions[other].front(), standby);
        EXPECT_NE(successor, host);
        const bool fails_with_it = other != heavy && partitions[other].front().value % 3 == host.value % 3;
        EXPECT_FALSE(fails_with_it && successor == standby);
      }
    }
  }
}

TEST(Succession, SharesOutAHostOfManyPartitions) {
  const Catalog catalog = in_three_zones(12, 100);
  for (std::uint32_t host = 1; host <= 12; ++host)
    EXPECT_LE(largest_legacy(catalog, [&](NodeId id) { return id.value == host; }), 40);
}

TEST(Succession, PassesOverANodeThatIsAway) {
  Catalog catalog = in_three_zones(6);
  catalog.nodes.at(NodeId(2)).state = NodeState::absent;
  EXPECT_EQ(std::ranges::count(plan_successors(catalog), NodeId(2)), 0);
}

}  // namespace
}  // namespace th::cluster
