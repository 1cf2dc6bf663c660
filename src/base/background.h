#pragma once

#include <utility>

#include "base/types.h"

namespace th {

// What all background work of a process shares: the time that calls leave, and a thirtieth of one core while they leave
// none. A piece of work has cost its CPU and its reads. os/process/background_budget.h is the real one. Safe from any
// thread.
class BackgroundBudget {
 public:
  virtual ~BackgroundBudget() = default;

  virtual bool has_room() = 0;
  // Returns when there is room, or after `most`, and says how long it took.
  virtual Duration await_room(Duration most) = 0;
  // What the calling thread has cost since it began.
  virtual Duration cost_of_thread() = 0;
  virtual void charge(Duration cost) = 0;
};

// While it lives, what this thread does is background work, and is charged to the process's budget. Short steps ask
// may_start() first. Long ones call give_way() every few milliseconds. Work that prevents a loss, or that calls or
// writes wait for, does without it. In a process that has no budget, as in the simulator, nothing ever waits.
class BackgroundWork {
 public:
  // The longest that one piece of work waits in all. A purge or an urgent key file may be waiting for it.
  static constexpr Duration kPatience = 10s;
  // After which a step that may not start asks again.
  static constexpr Duration kRetryDelay = 50ms;

  // Null, or a budget that outlives all threads.
  static void set_budget(BackgroundBudget* budget);

  static bool may_start();
  // Waits for room, so no call may need a lock that the thread holds. Does nothing outside background work.
  static void give_way();

  BackgroundWork();
  BackgroundWork(const BackgroundWork&) = delete;
  BackgroundWork& operator=(const BackgroundWork&) = delete;
  ~BackgroundWork();

 private:
  void settle();

  BackgroundBudget* const budget_;
  Duration settled_{};  // The thread's cost at the last charge.
  Duration patience_ = kPatience;
};

// The same function, as one piece of background work.
template <class Work>
auto in_the_background(Work work) {
  return [work = std::move(work)]() mutable {
    const BackgroundWork background;
    return work();
  };
}

}  // namespace th
