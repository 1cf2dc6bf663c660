#pragma once

#include <deque>
#include <set>

#include "shard/host/cost_estimate.h"
#include "shard/recent/recent_rows.h"
#include "shard/sums/sum_runner.h"
#include "shard/timeline/timelines.h"

namespace th {

// Runs each order the cheaper way that gives the same outcome: from stored sums, or on all the rows of its partitions.
// Loop thread only.
class OrderRunner {
 public:
  OrderRunner(
      Env& env, Scheduler& scheduler, timeline::Timelines::Versions versions,
      timeline::Timelines::Leads leads = [](PartitionId) { return true; });

  // Both call `done` on the loop, later.
  void run(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done);
  // On all its rows. Fills in `expected`.
  void scan(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done);
  timeline::Timelines& timelines() { return timelines_; }
  sums::SumRunner& sums() { return sums_; }

 private:
  enum class Way : std::uint8_t { all_rows, keys, plain };

  Duration expected(const OrderRun::Setup& setup, Way way);

  Env& env_;
  Scheduler& scheduler_;
  timeline::Timelines timelines_;
  recent::RecentRows recent_{env_, timelines_};
  sums::SumRunner sums_;
  std::map<std::pair<FlowId, Way>, CostEstimate> shard_costs_;
  std::map<FlowId, Duration> dear_costs_;
  std::set<FlowId> warming_;  // Their next order reads its rows beforehand, as the last one came to.
};

}  // namespace th
