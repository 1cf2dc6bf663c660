#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "shard/run/protocol.h"

namespace th {

// Shares a pool between principals, and each one's share between its flows. Safe from any thread.
//
// A flow has two queues: new work, and more of the work that has started. So the later slices of a dear call do not
// hold up the cheap calls of its route.
//
// A call needs every host, so hosts that chose apart would waste each other's work. The tasks of calls therefore run in
// the order of their Turns, which is the same on all hosts. Among other tasks, and between those and the calls, the
// queue that has had the least time goes next.
//
// Like calls cost less in a row, as they share the CPU's cache. So the cheap calls of one queue that are due at about
// the same time run as a batch, sorted by likeness. A batch never passes a call of another principal.
//
// As many tasks run as the pool is wide, since more would only share the caches. The pool's spare threads serve queues
// that have no short task running. Long tasks are counted apart, so a route that is stuck in endless loops slows the
// others by its share of the cores and no more. A few tasks that have had to wait for the disk are not counted at all,
// so a slow disk holds up only the calls that read it.
//
// Dear tasks are shared in the same way by a second scheduler, on threads of a lower priority. So they take neither the
// thread nor much of the core from a cheap call, even of their own route.
class Scheduler {
 public:
  Scheduler(Env& env, Pool pool);

  // `front` is for more of a call that has started, and `dear` for a task that may keep its thread for seconds.
  // `dear_front` is both. It goes before the flow's other dear tasks, or calls would take turns and all end late.
  enum class Place : std::uint8_t { back, front, dear, dear_front };
  // A tenth of what calls may wait in all. Outside Place::dear, a guest is stopped after about this much CPU and
  // starts again there.
  static constexpr Duration kLongTask = 20ms;
  // An order's Priority, on this node's clock.
  struct Turn {
    Turn() = default;
    Turn(const Order& order, Instant deadline, std::uint64_t likeness = 0);

    std::optional<Instant> due;
    Duration cost{};
    Duration slack{};            // It may be passed by tasks that are due this much later.
    std::uint64_t likeness = 0;  // Tasks that read the same memory have numbers that are close together.
  };
  // `place`, or Place::dear if all its recent tasks were stopped, so that they do not all start twice.
  Place likely_place(FlowId id, Place place);
  void note_stopped(FlowId id, Place place);
  // `expected` is charged until the task has ended, and need only be rough. The queue now counts as `weight` queues in
  // its principal's share, which stays the same.
  void submit(FlowId id, Duration expected, Place place, Task task, unsigned weight = 1);
  // For a task of an order.
  void submit(FlowId id, Turn turn, Duration expected, Place place, Task task);
  // Wakes a spare worker if a running task has turned out to be long.
  void check_waiting();

  // Whether any task waits for a thread.
  bool has_backlog() const;
  // For how long the short tasks of calls that are next in their queues have waited, at most.
  Duration queueing_delay() const;
  // How many more tasks could start now without waiting for a core.
  unsigned idle_workers() const;
  // For how long there has been work, running or waiting for a core, summed over the pool's width.
  Duration busy();
  // The part of that in which it had tasks of calls that are not dear.
  Duration busy_with_calls();

 private:
  struct Queued {
    Task task;
    Duration expected;
    std::optional<Instant> due;
    bool is_long = false;  // By what is known of its call.
    Duration slack{};      // Zero if it takes part in no batch.
    std::uint64_t likeness = 0;
    Instant since;
    bool is_batched = false;

    // Tasks that are due by then may pass it. It has a due time.
    Instant passable_until(Instant now) const;
  };
  struct Queue {
    PrincipalId principal;
    std::deque<Queued> tasks;
    Duration served{};
    unsigned weight = 1;
    unsigned running = 0;
    unsigned long_in_a_row = 0;  // Of its last tasks.
    unsigned stopped = 0;        // Since its last short task.
    unsigned diverted = 0;

    bool has_long_tasks() const { return long_in_a_row > 1; }
    bool next_is_long() const { return has_long_tasks() || tasks.front().is_long; }
    bool idle() const { return tasks.empty() && running == 0; }
    // Of the next tasks, unless they are in one.
    void make_batch(Instant now);
  };
  struct Running {
    const Queue* queue;
    Instant since;
    bool is_long;
    bool has_waited = false;  // For the disk.
  };

  Scheduler(Env& env, Pool pool, unsigned width, std::unique_ptr<Scheduler> dear);

  void enqueue(FlowId id, Place place, Queued queued, unsigned weight);
  void count_busy(Instant now);
  bool hire(Instant now);
  void work();
  void on_disk_wait(Running& running);
  bool has_room(const Queue& queue, Instant now) const;
  Queue* next_queue(Instant now);
  bool may_go_on(const Queue& batch, Instant now) const;
  std::int64_t busy_weight_of(PrincipalId principal) const;

  Env& env_;
  const Pool pool_;
  const unsigned width_;
  const std::unique_ptr<Scheduler> dear_;  // Null in that second scheduler.
  mutable std::mutex mutex_;
  std::map<std::pair<FlowId, Place>, Queue> queues_;
  std::list<Running> running_;
  Duration served_floor_{};  // Where a queue that was idle starts, so that it cannot save up time.
  std::size_t queued_ = 0;
  unsigned workers_ = 0;
  unsigned waited_ = 0;       // Of the running tasks.
  std::size_t of_calls_ = 0;  // Tasks, queued or running.
  Duration busy_{};
  Duration busy_with_calls_{};
  Instant counted_at_;
};

}  // namespace th
