#pragma once

#include <ucontext.h>

#include <memory>
#include <vector>

#include "fake/scheduler.h"

namespace th::fake {

// The cores of one simulated process. Its loop goes first, and its threads share what is left by their weights.
//
// A thread is a task on a stack of its own. It runs in no time until it calls spend(), and goes on from there once the
// cores have given it that much. So queues in front of the workers fill and drain as they do on a real machine.
class Cpu {
 public:
  // Its events belong to `owner` and carry `tag`, so that a pause holds them back.
  Cpu(Scheduler& scheduler, unsigned cores, Scheduler::Owner& owner, std::int64_t tag)
      : scheduler_(scheduler), cores_(cores), owner_(owner), tag_(tag) {}

  void start_thread(double weight, Task task);
  // Does nothing outside a thread.
  static void spend(Duration time);
  // As when another program shares the cores: from now on threads get this part of their time.
  void set_share(double share);
  // The loop has a core until then.
  void occupy_loop(Duration until);
  // Lets each thread run to its end at once.
  void drain();

 private:
  struct Thread {
    Task task;
    double weight = 0;
    double owed_us = 0;
    std::unique_ptr<char[]> stack;
    ucontext_t context{};
    ucontext_t caller{};
  };

  static void enter();
  static void resume(Thread& thread);
  void advance();
  void serve(double cores, Duration span);
  double speed_of(const Thread& thread, double cores) const;
  void run_soon();
  void run_due();

  static inline Thread* current = nullptr;

  Scheduler& scheduler_;
  const unsigned cores_;
  Scheduler::Owner& owner_;
  const std::int64_t tag_;
  std::vector<std::unique_ptr<Thread>> threads_;
  std::vector<std::unique_ptr<Thread>> ended_;  // Kept for their stacks.
  double weights_ = 0;
  double share_ = 1;
  Duration advanced_to_{};
  Duration loop_until_{};
  Scheduler::EventId next_ = 0;
};

}  // namespace th::fake
