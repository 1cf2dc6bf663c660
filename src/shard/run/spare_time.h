#pragma once

#include "base/metrics.h"
#include "shard/run/scheduler.h"

namespace th {

// Runs the short tasks that no call waits for, one at a time and in order, on Pool::spare. Each starts when the
// scheduler has an idle worker. So they use all of an idle core, and a backlog of calls grows by one task at most. They
// are no part of Scheduler::busy(). Loop thread only.
class SpareTime {
 public:
  // A task starts anyway after this long. That gives the making of slices a thirtieth of a full core.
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
