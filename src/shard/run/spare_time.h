#pragma once

#include "base/metrics.h"
#include "shard/run/scheduler.h"

namespace th {

// Runs the short tasks that no call waits for, one at a time and in order, on Pool::spare. Each starts when the
// scheduler has an idle worker. So they use all of an idle core, and a backlog of calls grows by one task at most. They
// are background work (base/background.h), and no part of Scheduler::busy(). Loop thread only.
class SpareTime {
 public:
  // After this long a task needs no idle worker, but only room in the budget.
  static constexpr Duration kLongestWait = 400ms;

  SpareTime(Env& env, const Scheduler& scheduler);

  // Calls `done` on the loop, after `work`.
  void run(Task work, Task done);

 private:
  void look();

  Env& env_;
  const Scheduler& scheduler_;
  std::deque<std::pair<Task, Task>> tasks_;  // The first is running, or the timer is.
  Instant waits_since_;
  Timer timer_;
  prometheus::Counter& worked_s_;
};

}  // namespace th
