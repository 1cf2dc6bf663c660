#pragma once

#include "shard/host/order_runner.h"
#include "shard/host/own_pieces.h"
#include "shard/host/window_room.h"
#include "shard/run/reuse_comparison.h"
#include "shard/running/running_order.h"

namespace th {

// Runs an order whose job has windows, orderings or references as simple orders over the same versions, which know of
// none of those: one for each window and each reference, or for Job::latest_by ever longer ones until they hold enough
// rows. It then discloses their partials as one. If it can move a partial that it kept (running::RunningOrder), the
// windows need no orders. It tries that too for a simple order whose tallies are too large for stored sums, and for a
// query that has none. Loop thread only.
class CompositeRunner {
 public:
  // All outlive it.
  CompositeRunner(Env& env, Scheduler& scheduler, OrderRunner& runner, ReuseComparison& comparison)
      : env_(env), scheduler_(scheduler), runner_(runner), comparison_(comparison) {}

  // Takes any order. Calls `done` on the loop, later.
  void run(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done);
  // The same for a simple order that stored sums have turned away, for the reason in Setup::served.
  void run_without_sums(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done);

 private:
  class Run;

  Env& env_;
  Scheduler& scheduler_;
  OrderRunner& runner_;
  ReuseComparison& comparison_;
  OwnPieces pieces_;
  WindowRoom::Turns turns_;
  // Of a running partial.
  struct Making {
    std::shared_ptr<running::Audience> audience;
    std::vector<Task> waiting;
  };
  std::map<running::RunningOrder::Name, Making> making_;
};

}  // namespace th
