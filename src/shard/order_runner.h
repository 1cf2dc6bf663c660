#pragma once

#include "shard/cost_estimate.h"
#include "shard/slices/slicer.h"

namespace th {

// Runs each order the cheapest way that gives the same outcome: from slices, or on the rows of its partitions. Loop
// thread only.
class OrderRunner {
 public:
  OrderRunner(Env& env, Scheduler& scheduler, slices::Slicer::Versions versions);

  // Fills in `expected`. Calls `done` on the loop, later.
  void run(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done);
  slices::Slicer& slicer() { return slicer_; }

 private:
  enum class Way : std::uint8_t { all_rows, keys, plain };

  void run_on_partitions(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done);

  Env& env_;
  Scheduler& scheduler_;
  slices::Slicer slicer_;
  std::map<std::pair<FlowId, Way>, CostEstimate> shard_costs_;
};

}  // namespace th
