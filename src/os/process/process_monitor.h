#pragma once

#include "base/metrics.h"
#include "env/loop.h"

namespace th {

// Keeps the process's own series current: CPU, memory and how late the loop runs. Once the process is large, it allows
// huge pages. Loop thread only.
class ProcessMonitor {
 public:
  ProcessMonitor(Loop& loop, Metrics& metrics);

 private:
  void schedule();
  void sample();

  Loop& loop_;
  Timer timer_;
  std::uint64_t ticks_ = 0;
  prometheus::Histogram& lag_;
  prometheus::Counter& cpu_;
  prometheus::Counter& loop_cpu_;
  prometheus::Gauge& resident_;
};

}  // namespace th
