#pragma once

#include "shard/run/order_run.h"

namespace prometheus {
class Counter;
}

namespace th {

// A test of the host's own caches, which is off unless Limits::compare_reuse_one_in is set. After an order has been
// answered from sums or a running tally, it runs the order again plainly on the same versions, and logs and counts a
// difference in what a reducer would get. No answer waits for it or depends on it. Loop thread only.
class ReuseComparison {
 public:
  using Done = Fn<void(OrderRun::Outcome)>;

  ReuseComparison(Env& env, Scheduler& scheduler);

  // Returns what to call with the order's outcome in place of `done`.
  Done watch(const OrderRun::Setup& setup, Done done);

 private:
  void compare(OrderRun::Setup setup, Disclosure reused);

  Env& env_;
  Scheduler& scheduler_;
  std::uint32_t running_ = 0;
  prometheus::Counter& comparisons_;
  prometheus::Counter& differences_;
};

}  // namespace th
