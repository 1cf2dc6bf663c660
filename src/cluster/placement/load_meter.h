#pragma once

#include <vector>

#include "base/ids.h"
#include "env/env.h"

namespace th {

// Counts the work that calls cause on this node. Loop thread only.
class LoadMeter {
 public:
  // What it reads of the scan workers. See Scheduler.
  struct Workers {
    Fn<Duration()> busy = [] { return Duration(); };
    Fn<Duration()> busy_with_calls = [] { return Duration(); };
    Fn<Duration()> queueing_delay = [] { return Duration(); };
    Fn<Duration()> disk_delay = [] { return Duration(); };  // See SumRunner.
  };
  // Since some time in the past.
  struct Times {
    Duration calls;  // Of the mean worker.
    Duration loop;
  };

  explicit LoadMeter(Env& env) : env_(env) {}

  void watch(Workers workers) { workers_ = std::move(workers); }
  // A function ran over the partition. Work is not `is_steady` if its call was expensive or failed: where such a call
  // spends its time says little of the next. Time that `is_pooled` is only its share of work on several partitions.
  void record(PartitionId partition, std::uint64_t run_us, bool is_steady, bool is_pooled = false);
  // All that was measured for it, and all that was pooled on this node.
  std::uint64_t run_us(PartitionId partition) const;
  std::uint64_t pooled_us() const { return pooled_us_; }
  // Its steady time of both kinds, since the last time.
  std::uint64_t take_steady_us(PartitionId partition);

  // For how long the node has worked, by its loop and by its scans, divided by its cores.
  Duration worked();
  Times times();
  Duration queueing_delay() { return workers_.queueing_delay(); }
  Duration disk_delay() { return workers_.disk_delay(); }

 private:
  struct Recorded {
    std::uint64_t all_us = 0;
    std::uint64_t steady_us = 0;
  };

  Duration loop_busy() const { return env_.loop.now().time_since_epoch() - env_.loop.rested(); }

  Env& env_;
  Workers workers_;
  std::vector<Recorded> partitions_;  // By PartitionId.
  std::uint64_t pooled_us_ = 0;
};

}  // namespace th
