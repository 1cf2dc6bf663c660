#include "catalog/leader_balancer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "catalog/placement.h"

namespace th {
namespace {

Placement partitions_of(std::initializer_list<std::vector<std::uint32_t>> groups) {
  Placement partitions;
  for (const auto& members : groups) partitions.emplace_back(members.begin(), members.end());
  return partitions;
}

std::vector<NodeId> first_nodes(std::uint32_t count) {
  std::vector<NodeId> nodes;
  for (std::uint32_t id = 1; id <= count; ++id) nodes.emplace_back(id);
  return nodes;
}

std::vector<std::uint32_t> leaders_of(const Placement& partitions) {
  std::vector<std::uint32_t> leaders;
  for (const auto& members : partitions) leaders.push_back(members.front().value);
  return leaders;
}

double most_load(const Placement& partitions, const Loads& loads) {
  std::map<NodeId, double> led;
  for (std::size_t i = 0; i < partitions.size(); ++i) led[partitions[i].front()] += loads.weights[i];
  double most = 0;
  for (const auto& [id, weight] : led) most = std::max(most, weight);
  return most;
}

Catalog planned(std::uint32_t nodes, std::uint32_t partitions) {
  Catalog catalog{.cluster = ClusterId(1), .version = 1, .partitions = partitions, .replicas = 3};
  for (const NodeId id : first_nodes(nodes))
    catalog.nodes[id] = {Incarnation(1), {.zone = std::to_string(id.value % 3)}};
  catalog.nodes[NodeId(nodes + 1)] = {Incarnation(1), {.role = NodeRole::gateway}};
  catalog.placement = plan_placement(catalog, {});
  return catalog;
}

Placement partitions_of(const Placement& all) { return {all.begin() + kFirstPartitionGroup, all.end()}; }

// Weights of about 1, but for a few that follow Zipf 0.8 from `hottest` down.
Loads skewed(std::size_t partitions, double hottest, std::mt19937_64& random) {
  Loads loads;
  for (std::size_t rank = 1; rank <= partitions; ++rank) loads.weights.push_back(0.8 + hottest * std::pow(rank, -0.8));
  std::ranges::shuffle(loads.weights, random);
  return loads;
}

TEST(LevelingLeaders, PassesPartitionsAlongAChain) {
  Placement partitions = partitions_of({{1}, {1, 2}, {2, 3}, {3, 4}});
  const Leveled leveled = level_leaders(partitions, first_nodes(4), {.weights = {3, 3, 3, 3}});
  EXPECT_EQ(leaders_of(partitions), std::vector<std::uint32_t>({1, 2, 3, 4}));
  EXPECT_EQ(leveled.most_before, 6);
  EXPECT_EQ(leveled.most_after, 3);
}

TEST(LevelingLeaders, ClearsAHostForTheHottestPartition) {
  Placement partitions = partitions_of({{2, 1}, {2, 1}, {2, 3}, {2, 3}});
  EXPECT_EQ(level_leaders(partitions, first_nodes(3), {.weights = {10, 1, 1, 1}}).most_after, 10);
  EXPECT_EQ(std::ranges::count(leaders_of(partitions), partitions[0].front().value), 1);
}

TEST(LevelingLeaders, LeavesOtherNodesOut) {
  Placement partitions = partitions_of({{1, 3}, {1, 3}, {3, 2}, {3, 2}});
  const Placement before = partitions;
  level_leaders(partitions, first_nodes(2), {.weights = {1, 1, 1, 1}});
  EXPECT_EQ(partitions, before);
  level_leaders(partitions, {}, {.weights = {1, 1, 1, 1}});
  level_leaders(partitions, first_nodes(3), {.weights = {0, 0, 0, 0}});
  EXPECT_EQ(partitions, before);
}

TEST(LevelingLeaders, ComesNearTheBestOfAllChoices) {
  constexpr std::size_t kPartitions = 9;
  const Placement first = partitions_of(planned(4, kPartitions).placement);
  double sum = 0;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    std::mt19937_64 random(seed);
    const Loads loads = skewed(kPartitions, 3, random);
    double best = INFINITY;
    for (int choice = 0; choice < 19683; ++choice) {
      Placement tried = first;
      for (int rest = choice; auto& members : tried) std::swap(members[0], members[std::exchange(rest, rest / 3) % 3]);
      best = std::min(best, most_load(tried, loads));
    }
    Placement partitions = first;
    const double ratio = level_leaders(partitions, first_nodes(4), loads).most_after / best;
    EXPECT_LE(ratio, 1.2) << seed;
    sum += ratio;
  }
  EXPECT_LE(sum / 30, 1.06);
}

struct Shape {
  std::uint32_t nodes, partitions;
  double hottest, within;
};
using LevelingAtScale = testing::TestWithParam<Shape>;

TEST_P(LevelingAtScale, ComesNearALowerBoundAndStaysThere) {
  const auto [nodes, count, hottest, within] = GetParam();
  const Placement first = partitions_of(planned(nodes, count).placement);
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    std::mt19937_64 random(seed);
    const Loads loads = skewed(count, hottest, random);
    Placement partitions = first;
    const Leveled leveled = level_leaders(partitions, first_nodes(nodes), loads);
    double bound = leveled.fair;
    std::size_t moved = 0;
    for (std::size_t i = 0; i < count; ++i) {
      ASSERT_TRUE(std::ranges::is_permutation(partitions[i], first[i]));
      moved += partitions[i] != first[i] ? 1 : 0;
      bound = std::max(bound, loads.weights[i]);
    }
    fmt::print("{:.2f} to {:.2f} times the bound, with {} hand-overs\n", leveled.most_before / bound,
               leveled.most_after / bound, moved);
    EXPECT_NEAR(most_load(partitions, loads), leveled.most_after, 1e-6);
    EXPECT_LE(leveled.most_after, within * bound);
    EXPECT_GE(level_leaders(partitions, first_nodes(nodes), loads).most_after, 0.97 * leveled.most_after);
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, LevelingAtScale,
                         testing::Values(Shape{12, 1200, 10, 1.03}, Shape{100, 1200, 10, 1.15},
                                         Shape{300, 1200, 10, 1.001}, Shape{1000, 4000, 33, 1.001},
                                         Shape{1000, 4000, 0, 1.001}));

TEST(PlanningWithLoads, KeepsLeadersUntilReplicasMove) {
  Catalog catalog = planned(12, 120);
  std::mt19937_64 random(catalog.partitions);
  const PlanOptions options{.loads = skewed(120, 4, random)};
  EXPECT_EQ(plan_placement(catalog, options), catalog.placement);

  catalog.nodes[NodeId(5)].state = NodeState::draining;
  catalog.placement = plan_placement(catalog, options);
  Placement partitions = partitions_of(catalog.placement);
  const Leveled again = level_leaders(partitions, partition_leaders(catalog, catalog.placement), *options.loads);
  EXPECT_LE(again.most_before, 1.1 * again.fair);
}

}  // namespace
}  // namespace th
