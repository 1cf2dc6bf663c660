#include "cluster/placement/leader_planner.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "catalog/placement.h"

namespace th::cluster {
namespace {

// A planner over made-up hosts. The largest partition has 11 times the rows of the mean one.
class Plant {
 public:
  Plant(std::uint32_t nodes, std::uint32_t partitions) {
    catalog_ = {.cluster = ClusterId(1), .version = 1, .partitions = partitions, .replicas = 3};
    for (std::uint32_t id = 1; id <= nodes; ++id)
      catalog_.nodes[NodeId(id)] = {Incarnation(1), {.zone = std::to_string(id % 3)}};
    catalog_.nodes[NodeId(nodes + 1)] = {Incarnation(1), {.role = NodeRole::gateway}};
    catalog_.placement = plan_placement(catalog_, {});
    for (std::uint32_t rank = 1; rank <= partitions; ++rank) rows_.push_back(0.8 + 10 * std::pow(rank, -0.8));
    std::ranges::shuffle(rows_, std::mt19937_64(nodes));
  }

  double stored = 0;
  NodeId away;  // It answers, but others lead its partitions.
  bool followers_are_cold = false;

  NodeId host_of_largest() const { return members(std::ranges::max_element(rows_) - rows_.begin()).front(); }
  std::size_t given_to(NodeId id) const {
    std::size_t count = 0;
    for (std::size_t i = 0; i < rows_.size(); ++i) count += members(i).front() == id ? 1 : 0;
    return count;
  }

  // On the members with the lowest ids.
  void heap_leaders() {
    for (std::vector<NodeId>& placed : std::span(catalog_.placement).subspan(kFirstPartitionGroup))
      std::ranges::sort(placed);
  }
  void replace_planner() { planner_ = LeaderPlanner(limits_); }

  // Returns the number of hand-overs.
  std::size_t run(Duration time) {
    std::size_t moved = 0;
    for (; time > 0us; time -= limits_.load_window) {
      const auto review = planner_.observe(std::make_shared<Catalog>(catalog_), sample(), {});
      const Moves moves = review ? review->run() : Moves();
      for (const auto& [group, members] : moves) catalog_.placement[group.value] = members;
      moved += moves.size();
    }
    return moved;
  }

 private:
  const std::vector<NodeId>& members(std::size_t partition) const {
    return catalog_.placement[kFirstPartitionGroup + partition];
  }

  Samples sample() const {
    Samples samples;
    for (const auto& [id, node] : catalog_.nodes) samples[id];
    for (PartitionId id; id.value < rows_.size(); id = id.next()) {
      const NodeId leader = members(id.value)[members(id.value)[0] == away ? 1 : 0];
      samples[leader].led[id].stored_rows = std::lround(stored * rows_[id.value]);
      for (const NodeId member : members(id.value)) {
        if (followers_are_cold && member != leader) samples[member].cold.push_back(id);
      }
    }
    return samples;
  }

  Catalog catalog_;
  std::vector<double> rows_;
  Limits limits_;
  LeaderPlanner planner_{limits_};
};

TEST(PlanningLeaders, GivesTheLargestPartitionAHostOfItsOwnAndThenStaysPut) {
  for (const std::uint32_t nodes : {50, 300, 1000}) {
    Plant plant(nodes, 4 * nodes);
    plant.stored = 100;
    EXPECT_EQ(plant.run(20s), 0) << "too few rows to go by";
    plant.stored = 1e5;
    EXPECT_GT(plant.run(4s), 0);
    EXPECT_EQ(plant.given_to(plant.host_of_largest()), 1);
    plant.stored = 2e5;
    EXPECT_EQ(plant.run(1min), 0) << nodes;
  }
}

TEST(PlanningLeaders, ANewPlannerLevelsWhatItFindsAndKeepsWhatIsLevel) {
  Plant plant(300, 1200);
  plant.stored = 1e5;
  plant.heap_leaders();
  EXPECT_GT(plant.run(8s), 0);
  for (std::uint32_t id = 1; id <= 300; ++id) EXPECT_LE(plant.given_to(NodeId(id)), 5);
  plant.replace_planner();
  EXPECT_EQ(plant.run(1min), 0);
}

TEST(PlanningLeaders, MovesNoLeaderToAColdReplica) {
  Plant plant(12, 48);
  plant.run(8s);
  plant.stored = 1e5;
  plant.followers_are_cold = true;
  EXPECT_EQ(plant.run(10min), 0);
  plant.followers_are_cold = false;
  EXPECT_GT(plant.run(4s), 0);
}

TEST(PlanningLeaders, ANodeThatHasYetToTakeItsPartitionsBackGetsNoOthers) {
  Plant plant(12, 1200);
  plant.run(8s);
  plant.stored = 1e5;
  plant.run(8s);
  plant.away = NodeId(5);
  plant.stored = 2e5;
  EXPECT_EQ(plant.run(2min), 0);
}

}  // namespace
}  // namespace th::cluster
