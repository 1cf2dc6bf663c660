#pragma once

#include "shard/copy_run.h"
#include "shard/cost_estimate.h"

namespace th {

// Runs each order the cheapest way that gives the same outcome: on a table copy, on its partitions beside a cached
// partial, or on all their rows. Loop thread only.
class OrderRunner {
 public:
  OrderRunner(Env& env, Scheduler& scheduler);

  // Fills in `expected` and `reuse`. Calls `done` on the loop, later.
  void run(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done);

 private:
  enum class Way : std::uint8_t { all_rows, keys, beside_partial, on_copy };

  void run_on_partitions(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done);
  void start_on_copy(OrderRun::Setup setup, CopyPlan plan, Fn<void(OrderRun::Outcome)> done);
  Duration expected(const OrderRun::Setup& setup, Way way);

  Env& env_;
  Scheduler& scheduler_;
  PartialCache partials_;
  CopyCache copies_;
  std::map<std::pair<FlowId, Way>, CostEstimate> shard_costs_;
  prometheus::Counter& on_copy_;
};

}  // namespace th
