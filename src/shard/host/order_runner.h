#pragma once

#include <deque>
#include <set>

#include "shard/host/cost_estimate.h"
#include "shard/tree/copy_run.h"
#include "shard/tree/recent_partials.h"
#include "shard/tree/slicer.h"

namespace th {

// Runs each order the cheapest way that gives the same outcome: on a table copy, from slices, or on all
// the rows of its partitions. Loop thread only.
//
// While the copy that orders need is being made, only as many of them run without it as there are workers. The others
// wait here, where the way is still open: in the workers' queue they would stay dear long after the copy was ready.
class OrderRunner {
 public:
  OrderRunner(Env& env, Scheduler& scheduler, slices::Slicer::Versions versions);

  // Fills in `expected`. Calls `done` on the loop, later.
  void run(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done);
  slices::Slicer& slicer() { return slicer_; }
  CopyKeeper& copy_keeper() { return copies_.keeper(); }

 private:
  enum class Way : std::uint8_t { all_rows, keys, on_copy, plain };

  struct Waiting {
    OrderRun::Setup setup;
    CopyPlan plan;
    Fn<void(OrderRun::Outcome)> done;
  };

  void choose_way(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done);
  void release_waiting();
  void run_without_copy(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done);
  void run_on_partitions(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done);
  void start_on_copy(OrderRun::Setup setup, CopyPlan plan, Fn<void(OrderRun::Outcome)> done);
  Duration expected(const OrderRun::Setup& setup, Way way);

  Env& env_;
  Scheduler& scheduler_;
  slices::Slicer slicer_;
  CopyCache copies_;
  RecentPartials recent_;
  std::deque<Waiting> waiting_;  // Empty unless some order runs ahead of its copy.
  unsigned ahead_of_copy_ = 0;
  std::map<std::pair<FlowId, Way>, CostEstimate> shard_costs_;
  std::map<FlowId, Duration> dear_costs_;
  std::set<FlowId> warming_;  // Their next order reads its rows beforehand, as the last one came to.
  prometheus::Counter& on_copy_;
};

}  // namespace th
