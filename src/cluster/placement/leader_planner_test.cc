#include "cluster/placement/leader_planner.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "base/contains.h"
#include "catalog/placement.h"

namespace th::cluster {
namespace {

// A planner over made-up hosts, whose measurements are noisy.
class Plant {
 public:
  Plant(std::uint32_t nodes, std::uint32_t partitions, double hottest) : random_(nodes) {
    catalog = {.cluster = ClusterId(1), .version = 1, .partitions = partitions, .replicas = 3};
    for (std::uint32_t id = 1; id <= nodes; ++id) {
      catalog.nodes[NodeId(id)] = {Incarnation(1), {.zone = std::to_string(id % 3)}};
      slowness[NodeId(id)] = 1;
    }
    catalog.nodes[NodeId(nodes + 1)] = {Incarnation(1), {.role = NodeRole::gateway}};
    catalog.placement = plan_placement(catalog, {});
    for (std::uint32_t rank = 1; rank <= partitions; ++rank) rows.push_back(0.8 + hottest * std::pow(rank, -0.8));
    std::ranges::shuffle(rows, random_);
    dearness.assign(partitions, 1);
  }

  Catalog catalog;
  std::map<NodeId, double> slowness;
  std::vector<double> rows;
  std::vector<double> dearness;  // Of a partition's rows, which no count shows.
  double busy = 0.3;             // The scans of a host with the mean number of plain partitions.
  double stored = 0;
  NodeId down;
  NodeId cold;
  bool followers_are_cold = false;
  bool down_answers = false;
  // As on virtual machines: speeds wander, hosts take turns as relays, part of an order's cost is the same for any
  // number of partitions, and a host whose partitions have changed is slow for a while.
  bool restless = false;
  double for_orders = 0.3;  // That part, as a share of `busy`.

  void vary_speeds() {
    for (auto& [id, factor] : slowness) factor = std::uniform_real_distribution(1.0, 2.0)(random_);
  }

  NodeId leader(std::size_t partition) const {
    const std::vector<NodeId>& members = catalog.placement[kFirstPartitionGroup + partition];
    return members[members[0] == down ? 1 : 0];
  }
  std::size_t led_by(NodeId id) const {
    std::size_t count = 0;
    for (std::size_t i = 0; i < rows.size(); ++i) count += leader(i) == id ? 1 : 0;
    return count;
  }
  std::size_t hottest() const { return std::ranges::max_element(rows) - rows.begin(); }
  double most_busy() const {
    std::map<NodeId, double> shares;
    for (std::size_t i = 0; i < rows.size(); ++i) shares[leader(i)] += share_of(i);
    return std::ranges::max_element(shares, {}, [](const auto& share) { return share.second; })->second;
  }

  // Returns the number of hand-overs.
  std::size_t run(Duration time) {
    std::size_t moved = 0;
    for (const Instant end = now_ + time; now_ < end; now_ += limits_.load_window) {
      const auto review = planner_.observe(std::make_shared<Catalog>(catalog), sample(), {}, now_);
      const Moves moves = review ? review->run() : Moves();
      for (const auto& [group, members] : moves) {
        warm_at_[members[0]] = warm_at_[leader(partition_of(group).value)] = now_ + 20s;
        catalog.placement[group.value] = members;
      }
      if (!moves.empty()) planner_.moved(now_);
      moved += moves.size();
    }
    return moved;
  }

 private:
  double share_of(std::size_t partition) const {
    const double each = busy * static_cast<double>(slowness.size()) / static_cast<double>(rows.size());
    return each * slowness.at(leader(partition)) * (0.2 + 0.8 * rows[partition] * dearness[partition]);
  }

  Samples sample() {
    const auto noise = [&] { return std::lognormal_distribution(0.0, 0.05)(random_); };
    const auto span_us = static_cast<double>(limits_.load_window.count());
    Samples samples;
    std::map<NodeId, double> moods;
    for (const auto& [id, factor] : slowness) {
      if (id == down && !down_answers) continue;
      samples[id] = {limits_.load_window.count(), 1, std::lround(0.1 * noise() * span_us)};
      moods[id] = noise();
      if (!restless) continue;
      // It forgets its past in about a minute, and is mostly within 20% of the host's usual speed.
      drift_[id] = 0.93 * drift_[id] + std::normal_distribution(0.0, 0.06)(random_);
      moods[id] *= std::exp(drift_[id]) * (now_ < warm_at_[id] ? 1.5 : 1);
      samples[id].loop_us += std::lround(std::poisson_distribution(0.5)(random_) * 0.1 * factor * span_us);
      samples[id].scan_us = std::lround(for_orders * busy * factor * moods[id] * span_us);
    }
    for (PartitionId id; id.value < rows.size(); id = id.next()) {
      HostSample& host = samples.at(leader(id.value));
      PartitionSample& led = host.led[id];
      for (const NodeId member : catalog.placement[group_of(id).value]) {
        if (member == cold || (followers_are_cold && member != leader(id.value))) samples.at(member).cold.push_back(id);
      }
      led.runs = std::lround(1e4 * busy);
      led.rows = std::lround(1e7 * busy * rows[id.value]);
      led.run_us = std::lround(share_of(id.value) * moods[leader(id.value)] * noise() * span_us);
      led.stored_rows = std::lround(stored * rows[id.value]);
      host.scan_us += static_cast<std::int64_t>(led.run_us);
    }
    return samples;
  }

  std::mt19937_64 random_;
  Limits limits_;
  LeaderPlanner planner_{limits_};
  Instant now_;
  std::map<NodeId, double> drift_;
  std::map<NodeId, Instant> warm_at_;
};

TEST(PlanningLeaders, GuessesFromRowsBeforeAnyCall) {
  Plant plant(300, 1200, 10);
  plant.busy = 0;
  plant.stored = 100;
  EXPECT_EQ(plant.run(20s), 0) << "too few rows to go by";
  plant.stored = 1e5;
  EXPECT_GT(plant.run(4s), 0);
  EXPECT_EQ(plant.led_by(plant.leader(plant.hottest())), 1);
  plant.stored = 2e5;
  EXPECT_EQ(plant.run(1min), 0);
  plant.busy = 0.2;
  EXPECT_EQ(plant.run(10min), 0) << "the calls bear the guess out";
}

TEST(PlanningLeaders, ALonePartitionThatIsDearStaysUntilItsHostSuddenlySlowsDown) {
  for (const std::uint32_t nodes : {50, 51, 300}) {
    Plant plant(nodes, 4 * nodes, 10);
    plant.busy = 0;
    plant.run(8s);
    plant.stored = 1e5;
    plant.run(8s);
    const NodeId host = plant.leader(plant.hottest());
    ASSERT_EQ(plant.led_by(host), 1);
    plant.busy = 0.2;
    plant.restless = true;
    plant.dearness[plant.hottest()] = 3;
    plant.run(1min);
    EXPECT_EQ(plant.leader(plant.hottest()), host) << nodes;
    plant.run(10min);
    EXPECT_EQ(plant.leader(plant.hottest()), host) << nodes;
    plant.slowness[host] = 4;
    plant.run(1min);
    EXPECT_NE(plant.leader(plant.hottest()), host) << nodes;
  }
}

TEST(PlanningLeaders, ANewPlannerKeepsTheLeadersOfAnIdleCluster) {
  Plant plant(12, 48, 10);
  plant.busy = 0;
  plant.stored = 1e5;
  EXPECT_EQ(plant.run(1min), 0);
}

TEST(PlanningLeaders, GivesTheHottestPartitionAFastHostOfItsOwnAndThenStaysPut) {
  for (const std::uint32_t nodes : {300, 1000}) {
    Plant plant(nodes, 4 * nodes, 10);
    plant.vary_speeds();
    plant.busy = 0.2;
    EXPECT_GT(plant.run(20s), 0);
    const NodeId host = plant.leader(plant.hottest());
    EXPECT_EQ(plant.led_by(host), 1);
    for (const NodeId other : plant.catalog.placement[kFirstPartitionGroup + plant.hottest()]) {
      EXPECT_LE(plant.slowness[host], 1.15 * plant.slowness[other]);
    }
    EXPECT_EQ(plant.run(10min), 0);
  }
}

TEST(PlanningLeaders, AmongRestlessHostsRelievesTheBusiestFewAndThenStaysPut) {
  // With many partitions a host, the slow machines must give up more of them.
  for (const auto [nodes, most_moves] : {std::pair(12U, 200U), {100, 300}, {300, 30}, {301, 30}, {302, 30}}) {
    Plant plant(nodes, 1200, 10);
    plant.vary_speeds();
    plant.restless = true;
    const double before = plant.most_busy();
    const std::size_t at_first = plant.run(2min);
    EXPECT_LE(plant.most_busy(), 0.9 * before) << nodes;
    const std::size_t later = plant.run(28min);
    EXPECT_LE(at_first + later, most_moves) << nodes;
    EXPECT_LE(later, at_first / 3) << nodes;
  }
}

TEST(PlanningLeaders, AHostThatWasSlowOnceGetsItsShareBackThoughEachOrderHasACost) {
  Plant plant(9, 900, 10);
  plant.restless = true;
  plant.for_orders = 3;
  for (const std::uint32_t slow : {1, 2, 3}) {
    plant.slowness[NodeId(slow)] = 4;
    plant.run(1min);
    plant.slowness[NodeId(slow)] = 1;
  }
  plant.run(1h);
  for (const auto& [id, factor] : plant.slowness) {
    EXPECT_GE(plant.led_by(id), 50) << "the share is 100";
    EXPECT_LE(plant.led_by(id), 135);
  }
}

TEST(PlanningLeaders, RelievesHostsWhoseTimeIsStolenAndBuriesNoOther) {
  for (const std::uint32_t nodes : {300, 301, 302}) {
    Plant plant(nodes, 1200, 10);
    plant.restless = true;
    plant.busy = 0.15;
    for (auto& [id, factor] : plant.slowness) factor = id.value * id.value % 97 < 5 ? 4 : 1;
    const double before = plant.most_busy();
    plant.run(1min);
    EXPECT_LE(plant.most_busy(), 0.85 * before) << nodes;
    for (const auto& [id, factor] : plant.slowness) EXPECT_LE(plant.led_by(id), 8) << nodes;
  }
}

TEST(PlanningLeaders, SlowMachinesLeadLess) {
  Plant plant(12, 1200, 10);
  plant.vary_speeds();
  double speed = 0;
  for (const auto& [id, factor] : plant.slowness) speed += 1 / factor;
  const double work = std::reduce(plant.rows.begin(), plant.rows.end()) / 1200 * 0.8 + 0.2;
  EXPECT_GT(plant.run(40s), 0);
  EXPECT_LE(plant.most_busy(), 1.15 * plant.busy * work * 12 / speed);
  EXPECT_EQ(plant.run(10min), 0);
}

TEST(PlanningLeaders, FindsAPartitionWhoseRowsAreDear) {
  Plant plant(30, 120, 0);
  plant.dearness[7] = 8;
  plant.run(1min);
  EXPECT_EQ(plant.led_by(plant.leader(7)), 1);
  EXPECT_EQ(plant.run(10min), 0);
  EXPECT_EQ(plant.led_by(plant.leader(7)), 1);
}

TEST(PlanningLeaders, MovesNothingWithoutAGain) {
  for (const std::uint32_t nodes : {3, 12, 300}) {
    Plant even(nodes, 1200, 0);
    even.busy = 0.6;
    EXPECT_EQ(even.run(10min), 0) << nodes;
  }
  Plant quiet(12, 1200, 10);
  quiet.vary_speeds();
  quiet.busy = 0.1;
  EXPECT_EQ(quiet.run(10min), 0);
}

TEST(PlanningLeaders, DoesNotDisturbMostHostsToGainATenth) {
  Plant plant(12, 1200, 0);
  for (const std::uint32_t id : {1, 5, 9, 10}) plant.slowness[NodeId(id)] = 1.22;
  EXPECT_EQ(plant.run(2min), 0);
  for (const std::uint32_t id : {1, 5, 9, 10}) plant.slowness[NodeId(id)] = 1.8;
  EXPECT_GT(plant.run(10min), 0);
}

TEST(PlanningLeaders, IgnoresAStallButNotAHostThatStaysSlow) {
  Plant plant(12, 1200, 0);
  plant.run(1min);
  plant.slowness[NodeId(5)] = 3;
  EXPECT_EQ(plant.run(8s), 0);
  plant.slowness[NodeId(5)] = 1;
  EXPECT_EQ(plant.run(1min), 0);
  plant.slowness[NodeId(5)] = 3;
  plant.run(20s);
  EXPECT_LE(plant.led_by(NodeId(5)), 42);
}

TEST(PlanningLeaders, IgnoresAHostThatIsSlowForItsColdCachesUnlessThatLasts) {
  Plant plant(12, 1200, 0);
  plant.slowness[plant.cold = NodeId(5)] = 3;
  EXPECT_EQ(plant.run(4min), 0);
  EXPECT_GT(plant.run(2min), 0);
}

TEST(PlanningLeaders, MovesNoLeaderToAColdReplica) {
  Plant plant(12, 1200, 0);
  plant.slowness[NodeId(5)] = 3;
  plant.followers_are_cold = true;
  EXPECT_EQ(plant.run(10min), 0);
  plant.followers_are_cold = false;
  EXPECT_GT(plant.run(8s), 0);
}

TEST(PlanningLeaders, AGiantPartitionKeepsItsHostThoughKeptSumsMakeItCheap) {
  for (const std::uint32_t nodes : {48, 50, 51, 54, 57, 60}) {
    Plant plant(nodes, 4 * nodes, 10);
    plant.busy = 0;
    plant.run(8s);
    plant.stored = 1e5;
    plant.run(8s);
    const NodeId host = plant.leader(plant.hottest());
    ASSERT_EQ(plant.led_by(host), 1);
    plant.busy = 0.3;
    plant.restless = true;
    plant.vary_speeds();
    plant.dearness[plant.hottest()] = 0.2;
    plant.run(20min);
    EXPECT_EQ(plant.leader(plant.hottest()), host) << nodes;
    EXPECT_EQ(plant.led_by(host), 1) << nodes;
  }
}

TEST(PlanningLeaders, WaitsOutARestartButRelievesTheStandInsOfANodeThatStaysAway) {
  Plant plant(12, 1200, 0);
  plant.busy = 0.5;
  plant.run(1min);
  plant.down = NodeId(5);
  const double piled_up = plant.most_busy();
  EXPECT_EQ(plant.run(28s), 0);
  EXPECT_GT(plant.run(12s), 0);
  EXPECT_LT(plant.most_busy(), 0.9 * piled_up);
  plant.down = {};
  EXPECT_EQ(plant.led_by(NodeId(5)), 100);
}

TEST(PlanningLeaders, ANodeThatHasYetToTakeItsPartitionsBackGetsNoOthers) {
  Plant plant(12, 1200, 0);
  plant.busy = 0.5;
  plant.run(1min);
  plant.down = NodeId(5);
  plant.down_answers = true;
  plant.run(2min);
  plant.down = {};
  EXPECT_EQ(plant.led_by(NodeId(5)), 100);
}

}  // namespace
}  // namespace th::cluster
