#pragma once

#include <deque>
#include <set>

#include "shard/host/cost_estimate.h"
#include "shard/sums/sum_runner.h"
#include "shard/tree/slicer.h"

namespace th {

// Runs each order the cheaper way that gives the same outcome: from stored sums or slices, or on all the rows of its
// partitions. Loop thread only.
class OrderRunner {
 public:
  OrderRunner(Env& env, Scheduler& scheduler, slices::Slicer::Versions versions);

  // Fills in `expected`. Calls `done` on the loop, later.
  void run(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done);
  slices::Slicer& slicer() { return slicer_; }
  sums::SumRunner& sums() { return sums_; }

 private:
  enum class Way : std::uint8_t { all_rows, keys, plain };

  void run_on_partitions(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done);
  Duration expected(const OrderRun::Setup& setup, Way way);

  Env& env_;
  Scheduler& scheduler_;
  slices::Slicer slicer_;
  sums::SumRunner sums_;
  std::map<std::pair<FlowId, Way>, CostEstimate> shard_costs_;
  std::map<FlowId, Duration> dear_costs_;
  std::set<FlowId> warming_;  // Their next order reads its rows beforehand, as the last one came to.
};

}  // namespace th
