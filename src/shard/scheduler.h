#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "shard/protocol.h"

namespace th {

// Shares a pool between flows. The flow that has had the least time goes next, and within a flow the oldest task.
// As many tasks run as the pool is wide, since more would only share the caches. The pool's spare threads serve flows
// that have nothing running, and long tasks are counted apart, so a route stuck in endless loops slows the others by
// its share of the cores and no more. Safe from any thread.
class Scheduler {
 public:
  Scheduler(Env& env, Pool pool);

  enum class Place : std::uint8_t { back, front };  // `front` is for more of a call that has started.
  void submit(FlowId id, Duration expected, Place place, Task task);

  // How many more tasks could start now without waiting for a core.
  unsigned idle_workers() const;
  // For each flow whose new work would wait noticeably, how long.
  std::vector<Backlog> backlogs() const;
  Duration backlog(FlowId id) const;
  // For how long there has been work, running or waiting for a core, summed over the pool's width.
  Duration busy();

 private:
  struct Queued {
    Task task;
    Duration expected;
  };
  struct Flow {
    std::deque<Queued> queue;
    Duration queued{};  // Expected, in all.
    Instant queued_since;
    Duration served{};
    unsigned running = 0;
    bool long_tasks = false;
  };

  void count_busy(Instant now);
  bool hire();
  void work();
  Flow* next_flow();
  Duration work_ahead(const Flow& flow) const;
  Duration wait_of(const Flow& flow) const;

  Env& env_;
  const Pool pool_;
  const unsigned width_;
  mutable std::mutex mutex_;
  std::map<FlowId, Flow> flows_;
  Duration served_floor_{};  // Where a flow that was idle starts, so that it cannot save up time.
  std::size_t queued_ = 0;
  unsigned workers_ = 0;
  unsigned running_ = 0;
  Duration busy_{};
  Instant counted_at_;
};

}  // namespace th
