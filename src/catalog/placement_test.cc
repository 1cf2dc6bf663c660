#include "catalog/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "base/contains.h"

namespace th {
namespace {

using Counts = std::map<NodeId, std::size_t>;

void add_nodes(Catalog& catalog, std::uint32_t count, std::uint32_t zones = 1, NodeRole role = NodeRole::data) {
  for (std::uint32_t i = 0; i < count; ++i) {
    const auto id = static_cast<std::uint32_t>(catalog.nodes.size() + 1);
    catalog.nodes[NodeId(id)] = {Incarnation(1), {.zone = std::to_string(id % zones), .role = role}};
  }
}

Catalog planned(std::uint32_t nodes, std::uint32_t partitions, std::uint32_t replicas = 3, std::uint32_t zones = 1,
                std::uint32_t gateways = 0) {
  Catalog catalog{.cluster = ClusterId(1), .version = 1, .partitions = partitions, .replicas = replicas};
  add_nodes(catalog, nodes, zones);
  add_nodes(catalog, gateways, zones, NodeRole::gateway);
  catalog.placement = plan_placement(catalog, {});
  return catalog;
}

// Over the first `depth` members of each group of a kind.
Counts count(const Placement& placement, GroupKind kind, std::size_t depth = 99) {
  Counts counts;
  for (GroupId group; group.value < placement.size(); group = group.next()) {
    const std::vector<NodeId>& members = placement[group.value];
    for (std::size_t i = 0; kind_of(group) == kind && i < std::min(depth, members.size()); ++i) ++counts[members[i]];
  }
  return counts;
}

std::size_t spread(const Counts& counts) {
  const auto [least, most] = std::ranges::minmax_element(counts, {}, &Counts::value_type::second);
  return most->second - least->second;
}

std::size_t most_peers(const Placement& placement) {
  std::map<NodeId, std::set<NodeId>> peers;
  std::size_t most = 0;
  for (const auto& group : std::span(placement).subspan(kFirstPartitionGroup)) {
    for (const NodeId id : group) {
      peers[id].insert(group.begin(), group.end());
      most = std::max(most, peers[id].size() - 1);
    }
  }
  return most;
}

std::size_t most_in_one_zone(const Catalog& catalog) {
  std::size_t most = 0;
  for (const auto& group : catalog.placement) {
    std::map<std::string, std::size_t> in_zone;
    for (const NodeId id : group) most = std::max(most, ++in_zone[catalog.nodes.at(id).profile.zone]);
  }
  return most;
}

// Plans again, and returns how many replicas of partitions had to be made.
std::size_t replan(Catalog& catalog, const PlanOptions& options = {}) {
  const Placement before = std::exchange(catalog.placement, plan_placement(catalog, options));
  std::size_t made = 0;
  for (std::size_t group = kFirstPartitionGroup; group < before.size(); ++group) {
    made += std::ranges::count_if(catalog.placement[group], [&](NodeId id) { return !contains(before[group], id); });
  }
  return made;
}

struct Shape {
  std::uint32_t nodes, partitions, replicas, zones;
};
using FirstPlacement = testing::TestWithParam<Shape>;

TEST_P(FirstPlacement, IsEvenSpreadAndStable) {
  const auto [nodes, partitions, replicas, zones] = GetParam();
  const Catalog catalog = planned(nodes, partitions, replicas, zones);
  const std::size_t width = std::min(nodes, replicas);
  for (const auto& group : std::span(catalog.placement).subspan(1)) {
    ASSERT_EQ(group.size(), width);
    ASSERT_EQ(std::set(group.begin(), group.end()).size(), width);
  }
  EXPECT_EQ(catalog.placement[0].size(), std::min(nodes, std::max(replicas, 3U)));
  EXPECT_LE(spread(count(catalog.placement, GroupKind::partition)), 1);
  EXPECT_LE(spread(count(catalog.placement, GroupKind::partition, 1)), 1);
  EXPECT_EQ(spread(count(catalog.placement, GroupKind::results, 1)), 0);
  if (nodes % zones == 0) EXPECT_LE(most_peers(catalog.placement), width == 3 && nodes >= 20 ? 6 : 2 * (width - 1));
  if (zones > 1) EXPECT_EQ(most_in_one_zone(catalog), (width + zones - 1) / zones);
  EXPECT_EQ(plan_placement(catalog, {}), catalog.placement);
}

INSTANTIATE_TEST_SUITE_P(Shapes, FirstPlacement,
                         testing::Values(Shape{1, 8, 3, 1}, Shape{2, 7, 3, 1}, Shape{3, 1, 3, 1}, Shape{5, 1200, 3, 1},
                                         Shape{5, 11, 1, 1}, Shape{7, 100, 5, 1}, Shape{12, 1200, 3, 3},
                                         Shape{12, 1200, 3, 2}, Shape{13, 5, 3, 1}, Shape{30, 1200, 5, 3},
                                         Shape{41, 1200, 3, 4}, Shape{300, 1200, 3, 3}, Shape{1000, 4000, 3, 5}));

TEST(Placement, LargeClustersCoordinatorsLeadNoPartitions) {
  const Catalog catalog = planned(300, 1200, 3, 3);
  const Counts coordinators = count(catalog.placement, GroupKind::results);
  EXPECT_EQ(coordinators.size(), 24);
  for (const auto& [id, led] : count(catalog.placement, GroupKind::partition, 1))
    EXPECT_FALSE(coordinators.contains(id));
}

TEST(Placement, ANodeLeadsWithFourPeersOfWhichTwoConfirmAllItsFences) {
  const Catalog catalog = planned(12, 1200);
  Counts followers;
  for (const auto& group : std::span(catalog.placement).subspan(kFirstPartitionGroup)) {
    if (group[0] != NodeId(5)) continue;
    EXPECT_TRUE(contains(group, NodeId(4)) || contains(group, NodeId(6)));
    for (const NodeId id : std::span(group).subspan(1)) ++followers[id];
  }
  EXPECT_EQ(followers, (Counts{{NodeId(3), 25}, {NodeId(4), 50}, {NodeId(6), 75}, {NodeId(7), 50}}));
}

TEST(Placement, GatewaysLeadAllResultGroupsAndHoldNoRows) {
  for (const std::uint32_t gateways : {1, 2, 4}) {
    const Catalog catalog = planned(6, 60, 3, 1, gateways);
    const Counts leaders = count(catalog.placement, GroupKind::results, 1);
    EXPECT_EQ(leaders.size(), gateways);
    EXPECT_EQ(leaders.begin()->first, NodeId(7));
    EXPECT_EQ(spread(leaders), 0);
    EXPECT_EQ(count(catalog.placement, GroupKind::results).size(), std::max(gateways, 3U));
    EXPECT_EQ(count(catalog.placement, GroupKind::partition).rbegin()->first, NodeId(6));
    EXPECT_EQ(plan_placement(catalog, {}), catalog.placement);
  }
}

TEST(Placement, ZonesOutrankEvenCounts) {
  Catalog catalog{.partitions = 90, .replicas = 3};
  add_nodes(catalog, 3, 3);
  add_nodes(catalog, 4);
  catalog.placement = plan_placement(catalog, {});
  EXPECT_EQ(most_in_one_zone(catalog), 1);
  EXPECT_EQ(count(catalog.placement, GroupKind::partition)[NodeId(7)], 18);
}

TEST(Placement, GrowingAndShrinkingMoveTheLeastPossible) {
  Catalog catalog = planned(12, 1200, 3, 3);
  add_nodes(catalog, 12, 3);
  EXPECT_EQ(replan(catalog), 1800);
  EXPECT_EQ(spread(count(catalog.placement, GroupKind::partition)), 0);
  EXPECT_EQ(spread(count(catalog.placement, GroupKind::partition, 1)), 0);
  EXPECT_EQ(most_in_one_zone(catalog), 1);

  for (std::uint32_t id = 13; id <= 24; ++id) catalog.nodes[NodeId(id)].state = NodeState::draining;
  EXPECT_EQ(replan(catalog), 1800);
  EXPECT_EQ(count(catalog.placement, GroupKind::partition).size(), 12);
  EXPECT_EQ(spread(count(catalog.placement, GroupKind::partition)), 0);
  EXPECT_EQ(replan(catalog), 0);
}

TEST(Placement, OnlyADeadNodesReplicasMoveAndItsReturnRestoresTheCopysets) {
  Catalog catalog = planned(300, 1200, 3, 3);
  catalog.nodes[NodeId(77)].state = NodeState::absent;
  EXPECT_EQ(replan(catalog), 0);
  catalog.nodes[NodeId(77)].state = NodeState::dead;
  EXPECT_EQ(replan(catalog), 12);
  EXPECT_LE(most_peers(catalog.placement), 5 + 4) << "a peer shared 4 partitions with it";
  catalog.nodes[NodeId(77)].state = NodeState::active;
  EXPECT_EQ(replan(catalog), 12);
  EXPECT_LE(most_peers(catalog.placement), 6);
}

TEST(Placement, ADeadNodeKeepsItsPlaceIfNobodyCanTakeIt) {
  Catalog catalog = planned(3, 30);
  catalog.nodes[NodeId(2)].state = NodeState::dead;
  EXPECT_EQ(plan_placement(catalog, {}), catalog.placement);
}

TEST(Placement, SmallClustersGainReplicasAsTheyGrow) {
  Catalog catalog = planned(1, 10);
  add_nodes(catalog, 2);
  EXPECT_EQ(replan(catalog), 20);
  for (const auto& group : catalog.placement) EXPECT_EQ(group.size(), 3);
}

TEST(Placement, HeavyPartitionsAreSpreadOut) {
  Catalog catalog = planned(12, 120);
  PlanOptions options;
  for (const auto& group : std::span(catalog.placement).subspan(kFirstPartitionGroup)) {
    options.size_bytes.push_back(contains(group, NodeId(1)) ? 4_GiB : 1_GiB);
  }
  EXPECT_GT(replan(catalog, options), 0);
  std::map<NodeId, std::uint64_t> stored;
  for (std::uint32_t id = 0; id < 120; ++id) {
    for (const NodeId node : catalog.placement[kFirstPartitionGroup + id]) stored[node] += options.size_bytes[id];
  }
  for (const auto& [node, bytes] : stored) EXPECT_LE(bytes, 64_GiB) << "the mean is 52.5 GiB";
  EXPECT_EQ(spread(count(catalog.placement, GroupKind::partition)), 0);
  EXPECT_EQ(replan(catalog, options), 0);
}

TEST(Placement, LeavesAPartitionThatWouldMakeAnyHostHeavy) {
  Catalog catalog = planned(50, 200);
  PlanOptions options;
  for (std::uint64_t rank = 1; rank <= 200; ++rank) options.size_bytes.push_back(500_MiB + 7_GiB / rank);
  const std::vector<NodeId> holders = catalog.placement[kFirstPartitionGroup];
  replan(catalog, options);
  EXPECT_TRUE(std::ranges::is_permutation(catalog.placement[kFirstPartitionGroup], holders));
  EXPECT_EQ(replan(catalog, options), 0);
  const Counts replicas = count(catalog.placement, GroupKind::partition);
  for (const NodeId holder : holders) EXPECT_LE(replicas.at(holder), 4) << "it counts as ten of a mean host's thirteen";
}

TEST(Moves, AreThrottledAndReachTheTarget) {
  Catalog catalog = planned(6, 120);
  add_nodes(catalog, 3);
  const Placement target = plan_placement(catalog, {});
  for (int round = 0; catalog.placement != target; ++round) {
    ASSERT_LT(round, 100);
    ASSERT_TRUE(apply_command(catalog, Govern{catalog.version, {}, {}, next_moves(catalog, target, {}, 2)}));
    EXPECT_TRUE(next_moves(catalog, target, {}, 2).empty());
    Counts arriving;
    for (const auto& [group, before] : std::exchange(catalog.moving, {})) {
      for (const NodeId id : catalog.placement[group.value]) EXPECT_LE(arriving[id] += contains(before, id) ? 0 : 1, 2);
    }
  }
}

TEST(Moves, SkipGroupsWithoutAMajorityAndAbsentDestinations) {
  Catalog catalog = planned(6, 60);
  catalog.nodes[NodeId(1)].state = catalog.nodes[NodeId(2)].state = NodeState::dead;
  catalog.nodes[NodeId(5)].state = NodeState::absent;
  const Moves moves = next_moves(catalog, plan_placement(catalog, {}), {}, 1000);
  EXPECT_FALSE(moves.empty());
  for (const auto& [group, nodes] : moves) {
    const std::vector<NodeId>& now = catalog.placement[group.value];
    EXPECT_FALSE(contains(now, NodeId(1)) && contains(now, NodeId(2)));
    EXPECT_TRUE(contains(now, NodeId(5)) || !contains(nodes, NodeId(5)));
  }
}

}  // namespace
}  // namespace th
