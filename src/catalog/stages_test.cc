#include "catalog/stages.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/contains.h"
#include "catalog/placement.h"

namespace th {
namespace {

using Nodes = std::vector<NodeId>;

void add_nodes(Catalog& catalog, std::uint32_t count) {
  for (std::uint32_t i = 0; i < count; ++i) {
    const auto id = static_cast<std::uint32_t>(catalog.nodes.size() + 1);
    catalog.nodes[NodeId(id)] = {Incarnation(1), {.zone = std::to_string(id % 3)}};
  }
}

Catalog planned(std::uint32_t nodes, std::uint32_t partitions, std::uint32_t replicas = 3) {
  Catalog catalog{.cluster = ClusterId(1), .version = 1, .partitions = partitions, .replicas = replicas};
  add_nodes(catalog, nodes);
  catalog.placement = plan_placement(catalog, {});
  return catalog;
}

struct Change {
  std::size_t copies = 0;
  std::size_t hand_overs = 0;
};

Change change_between(const Placement& from, const Placement& to) {
  Change change;
  for (std::size_t group = kFirstPartitionGroup; group < from.size(); ++group) {
    change.copies += std::ranges::count_if(to[group], [&](NodeId id) { return !contains(from[group], id); });
    change.hand_overs += from[group].front() != to[group].front() ? 1 : 0;
  }
  return change;
}

std::size_t most_led(const Placement& placement) {
  std::map<NodeId, std::size_t> led;
  std::size_t most = 0;
  for (const Nodes& group : std::span(placement).subspan(kFirstPartitionGroup)) most = std::max(most, ++led[group[0]]);
  return most;
}

// Goes through the stages, and returns the most partitions that a node led after any change of leaders.
std::size_t walk(Catalog& catalog, const std::optional<Loads>& loads) {
  const Placement target = plan_placement(catalog, {.loads = loads});
  std::size_t copies_left = change_between(catalog.placement, target).copies;
  std::size_t bursts = 0;
  std::size_t most = 0;
  for (const Placement& stage : plan_stages(catalog, target, loads)) {
    const Change change = change_between(std::exchange(catalog.placement, stage), stage);
    EXPECT_TRUE(change.copies == 0 || change.hand_overs == 0);
    copies_left -= change.copies;
    bursts += change.hand_overs > 0 ? 1 : 0;
    if (change.hand_overs > 0) most = std::max(most, most_led(stage));
    for (const Nodes& group : stage) {
      std::set<std::string> zones;
      for (const NodeId id : group) zones.insert(catalog.nodes.at(id).profile.zone);
      EXPECT_EQ(zones.size(), 3);
    }
  }
  EXPECT_EQ(copies_left, 0);
  EXPECT_LE(bursts, 2);
  EXPECT_TRUE(std::ranges::equal(catalog.placement, target, std::ranges::is_permutation));
  return most;
}

TEST(Stages, ResizingChangesLeadersInBurstsAndCopiesNothingTwice) {
  for (const auto& loads : {std::optional<Loads>(), std::optional(Loads{.weights = std::vector<double>(1200, 1)})}) {
    Catalog catalog = planned(12, 1200);
    add_nodes(catalog, 12);
    EXPECT_LE(walk(catalog, loads), 53);
    for (std::uint32_t id = 13; id <= 24; ++id) catalog.nodes[NodeId(id)].state = NodeState::draining;
    EXPECT_LE(walk(catalog, loads), 105);
  }
}

TEST(Stages, EveryRepairIsInTheFirst) {
  Catalog catalog = planned(12, 120);
  catalog.nodes[NodeId(5)].state = NodeState::dead;
  const auto stages = plan_stages(catalog, plan_placement(catalog, {}), {});
  for (const Nodes& group : stages.front()) EXPECT_FALSE(contains(group, NodeId(5)));
}

TEST(Stages, ASettledClusterHasOne) {
  const Catalog catalog = planned(12, 120);
  EXPECT_EQ(plan_stages(catalog, catalog.placement, {}), std::deque{catalog.placement});
}

TEST(Stages, ALoneReplicaMovesWithItsLeadership) {
  Catalog catalog = planned(3, 12, 1);
  add_nodes(catalog, 3);
  const Placement target = plan_placement(catalog, {});
  EXPECT_EQ(plan_stages(catalog, target, {}), std::deque{target});
}

TEST(PacingMoves, ANodeTakesPartInNoMoreThanItHasRoomForUnlessItIsARepair) {
  Catalog catalog = planned(6, 120);
  add_nodes(catalog, 1);
  const NodeId newcomer(7);
  const Placement grown = plan_placement(catalog, {});
  const auto arrivals = [&](const Placement& target, const std::map<NodeId, std::size_t>& room) {
    return std::ranges::count_if(next_moves(catalog, target, {}, 4, room),
                                 [&](const auto& move) { return contains(move.second, newcomer); });
  };
  EXPECT_EQ(arrivals(grown, {}), 4);
  for (const std::size_t room : {1, 3, 9}) EXPECT_EQ(arrivals(grown, {{newcomer, room}}), std::min(room, 4UL));
  catalog.nodes[NodeId(1)].state = NodeState::dead;
  EXPECT_EQ(arrivals(plan_placement(catalog, {}), {{newcomer, 1}}), 4);
}

}  // namespace
}  // namespace th
