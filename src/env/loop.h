#pragma once

#include <cstdint>
#include <utility>

#include "base/types.h"

namespace th {

// The one thread that owns a node's protocol state. Only now(), wall_us() and post() may be called from others.
// When a node ends, pending tasks are destroyed without running, so they may capture `this` of its components.
class Loop {
 public:
  using TimerId = std::uint64_t;

  virtual ~Loop() = default;

  virtual Instant now() const = 0;
  // Microseconds since the Unix epoch. It may step either way.
  virtual std::int64_t wall_us() const = 0;
  // How long the loop has waited for events in all. One whose tasks take no time never does anything else.
  virtual Duration rested() const { return now().time_since_epoch(); }
  // Unpredictable in production, seeded in simulation.
  virtual std::uint64_t random() = 0;

  virtual void post(Task task) = 0;
  // Runs once the events that are ready now have been handled: the place to flush what they batched up.
  virtual void at_end_of_turn(Task task) = 0;

  // A timer fires only after the messages that had arrived by then were delivered. Ids are never 0 or reused.
  virtual TimerId start_timer(Duration delay, Task task) = 0;
  virtual void cancel_timer(TimerId id) = 0;
};

// One timer that ends with its owner. Its task may restart or destroy it.
class Timer {
 public:
  explicit Timer(Loop& loop) : loop_(loop) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  bool pending() const { return id_ != 0; }

  // Replaces the pending task, if any.
  void start(Duration delay, Task task) {
    cancel();
    id_ = loop_.start_timer(delay, [this, task = std::move(task)]() mutable {
      id_ = 0;
      task();
    });
  }

  void cancel() {
    if (pending()) loop_.cancel_timer(std::exchange(id_, 0));
  }

 private:
  Loop& loop_;
  Loop::TimerId id_ = 0;
};

}  // namespace th
