#pragma once

#include <atomic>
#include <cstdint>

#include "base/result.h"
#include "sandbox/instance.h"

namespace th {

enum class Stop : std::uint8_t { none, trap, cpu, deadline, withdrawn };

// Stops the guest that this thread runs when it faults, is out of time or is withdrawn. One a thread at a time.
//
// Guest code has no checks of its own. A timer on the thread's CPU clock raises a signal every few milliseconds.
// If a signal finds the thread in the guest's code and on its stack, where no lock is held, the handler makes start()
// or resume() return. In host code it only sets stop(), and a fault there goes to the process's earlier handler.
// A guest's first write to a page that its Instance has locked is no fault: the page is unlocked, and it goes on.
//
// Time counts from the first tick, so an invocation makes no system call, and one that ends within
// kDeadlineGrace of CPU time is never stopped by its deadline. That keeps simulations deterministic.
class Watch {
 public:
  static constexpr Duration kDeadlineGrace = 20ms;

  // Must succeed on a thread before its first Watch. Cheap to repeat.
  static Result<> prepare_thread();

  // All that this thread has used.
  static Duration thread_cpu();
  // The clock that ends an invocation at its deadline.
  static Duration steady_time();

  Watch(const ThModule& module, Instance& instance, Duration cpu_limit, Duration time_left,
        const std::atomic<bool>* withdrawn);
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch();

  void restart_cpu_limit() { cpu_start_us_ = 0; }

  Stop stop() const { return stop_; }
  ThTrap trap() const { return trap_; }
  // The offset in the linear memory of an access that faulted, or SIZE_MAX.
  std::size_t fault_offset() const { return fault_offset_; }
  // Where a signal interrupted the guest; zero if none did.
  std::uintptr_t instruction() const { return instruction_; }
  std::uintptr_t frame() const { return frame_; }
  std::uintptr_t stack() const { return stack_; }

 private:
  friend struct SignalHandlers;

  const ThModule& module_;
  Instance& instance_;
  ThControl& control_;
  const std::uintptr_t stack_floor_;
  const std::int64_t cpu_limit_us_;
  const std::int64_t deadline_us_;
  const std::atomic<bool>* const withdrawn_;  // May be null.

  // Shared with signal handlers on the same thread.
  volatile std::int64_t first_tick_us_ = 0;
  volatile std::int64_t cpu_start_us_ = 0;
  volatile Stop stop_ = Stop::none;
  volatile ThTrap trap_ = TH_TRAP_OOB;
  volatile std::size_t fault_offset_ = SIZE_MAX;
  volatile std::uintptr_t instruction_ = 0;
  volatile std::uintptr_t frame_ = 0;
  volatile std::uintptr_t stack_ = 0;
};

}  // namespace th
