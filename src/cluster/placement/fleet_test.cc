#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "catalog/layout.h"
#include "catalog/placement.h"
#include "catalog/stages.h"
#include "cluster/placement/leader_planner.h"
#include "cluster/routing/succession.h"

namespace th::cluster {
namespace {

constexpr std::uint32_t kHosts = 300;
constexpr std::uint32_t kPartitions = 1200;

// The full ledger, as it is placed and led before any call. The largest partition has 11 times the mean one's rows.
// A cluster that an earlier release founded keeps its ring.
class Fleet : public testing::TestWithParam<std::tuple<std::uint64_t, bool>> {
 protected:
  Fleet() {
    const auto [seed, is_ring] = GetParam();
    for (std::uint32_t id = 1; id <= kHosts + 3; ++id) {
      const NodeRole role = id <= kHosts ? NodeRole::data : NodeRole::gateway;
      catalog_.nodes[NodeId(id)] = {Incarnation(1), {.zone = std::to_string(id % 3), .role = role}};
    }
    if (is_ring) {
      std::vector<NodeId> hosts;
      for (std::uint32_t id = 1; id <= kHosts; ++id) hosts.emplace_back(id);
      catalog_.placement.resize(kFirstPartitionGroup + kPartitions);
      lay_out_in_a_ring(catalog_, hosts, std::span(catalog_.placement).subspan(kFirstPartitionGroup));
    }
    catalog_.placement = plan_placement(catalog_, {});
    for (std::uint32_t rank = 1; rank <= kPartitions; ++rank)
      rows_.push_back(std::llround(33e6 * (0.85 + 10 * std::pow(rank, -0.8))));
    std::ranges::shuffle(rows_, std::mt19937_64(seed));
    PlanOptions options{.loads = guess_loads(rows_)};
    for (const std::uint64_t rows : rows_) options.size_bytes.push_back(20 * rows);
    catalog_.placement = plan_stages(catalog_, plan_placement(catalog_, options), options.loads).back();
    LeaderReview review{std::make_shared<Catalog>(catalog_), *options.loads};
    review.able = partition_leaders(catalog_, catalog_.placement);
    for (const auto& [group, members] : review.run()) catalog_.placement[group.value] = members;
    successors_ = plan_successors(catalog_);
  }

  // In shares of a host while all are well. A quarter of the work goes by the rows.
  double most_load(const std::function<bool(NodeId)>& fails) const {
    const auto all_rows = static_cast<double>(std::reduce(rows_.begin(), rows_.end()));
    std::map<NodeId, double> loads;
    double most = 0;
    for (PartitionId id; id.value < kPartitions; id = id.next()) {
      const NodeId leader = catalog_.placement[group_of(id).value].front();
      const double work = 0.75 / kPartitions + 0.25 * static_cast<double>(rows_[id.value]) / all_rows;
      most = std::max(most, loads[fails(leader) ? successors_[group_of(id).value] : leader] += work * kHosts);
    }
    return most;
  }

  Catalog catalog_{.cluster = ClusterId(1), .version = 1, .partitions = kPartitions, .replicas = 3};
  std::vector<std::uint64_t> rows_;
  std::vector<NodeId> successors_;
};

TEST_P(Fleet, NoHostStandsOutWithOrWithoutAFailure) {
  EXPECT_LE(most_load([](NodeId) { return false; }), 1.25);
  double most = 0;
  for (std::uint32_t host = 1; host <= kHosts; ++host)
    most = std::max(most, most_load([&](NodeId id) { return id.value == host; }));
  EXPECT_LE(most, 1.75);
  for (std::uint32_t zone = 0; zone < 3; ++zone)
    EXPECT_LE(most_load([&](NodeId id) { return id.value % 3 == zone; }), 1.9) << "1.5 would be even";
}

INSTANTIATE_TEST_SUITE_P(Seeds, Fleet, testing::Combine(testing::Range<std::uint64_t>(1, 4), testing::Bool()));

}  // namespace
}  // namespace th::cluster
