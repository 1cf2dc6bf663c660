#include "fake/cpu.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/disk_waits.h"
#include "base/memory_account.h"

namespace th::fake {
namespace {

constexpr std::size_t kStackBytes = 512_KiB;  // Guests have stacks of their own.

const std::shared_ptr<MemoryAccount::Holder> kNoHolder;

// All simulated threads share one real one, so each sets its own state aside while others run.
struct SetAside {
  MemoryAccount::Scope holder{kNoHolder};
  DiskWaitListener listeners{nullptr};
};

}  // namespace

void Cpu::start_thread(double weight, Task task) {
  advance();
  if (ended_.empty()) {
    ended_.push_back(std::make_unique<Thread>(Thread{.stack = std::make_unique_for_overwrite<char[]>(kStackBytes)}));
    getcontext(&ended_.back()->context);
  }
  Thread& thread = *threads_.emplace_back(std::move(ended_.back()));
  ended_.pop_back();
  thread.task = std::move(task);
  thread.weight = weight;
  thread.owed_us = 0;
  thread.context.uc_stack = {.ss_sp = thread.stack.get(), .ss_size = kStackBytes};
  thread.context.uc_link = &thread.caller;
  makecontext(&thread.context, enter, 0);
  weights_ += weight;
  run_soon();
}

void Cpu::run_soon() {
  scheduler_.cancel(next_);
  next_ = scheduler_.add(scheduler_.now(), [this] { run_due(); }, &owner_, tag_);
}

void Cpu::enter() {
  Thread& thread = *current;
  const DiskWaitListener outermost(nullptr);  // That of resume() ends with the thread's first turn.
  thread.task();
  thread.task = nullptr;
}

void Cpu::resume(Thread& thread) {
  current = &thread;
  const SetAside aside;
  swapcontext(&thread.caller, &thread.context);
  current = nullptr;
}

void Cpu::spend(Duration time) {
  if (current == nullptr) return;
  current->owed_us = static_cast<double>(time.count());
  const SetAside aside;
  swapcontext(&current->context, &current->caller);
}

void Cpu::set_share(double share) {
  advance();
  share_ = share;
  run_soon();
}

void Cpu::occupy_loop(Duration until) {
  advance();
  loop_until_ = until;
}

void Cpu::drain() {
  for (const auto& thread : std::exchange(threads_, {})) {
    while (thread->task) resume(*thread);
  }
}

double Cpu::speed_of(const Thread& thread, double cores) const {
  return share_ * (std::ssize(threads_) <= std::lround(cores) ? 1 : std::min(1.0, cores * thread.weight / weights_));
}

void Cpu::serve(double cores, Duration span) {
  for (const auto& thread : threads_) thread->owed_us -= speed_of(*thread, cores) * static_cast<double>(span.count());
}

void Cpu::advance() {
  const Duration from = std::exchange(advanced_to_, scheduler_.now());
  if (from == advanced_to_) return;
  const Duration loop_ended = std::clamp(loop_until_, from, advanced_to_);
  serve(cores_ - 1, loop_ended - from);
  serve(cores_, advanced_to_ - loop_ended);
}

// Looks again when the first thread would be served if the loop did no more, which is never too late.
void Cpu::run_due() {
  advance();
  for (std::size_t i = 0; i < threads_.size();) {
    Thread& thread = *threads_[i];
    if (thread.owed_us <= 0) resume(thread);
    if (thread.task) {
      ++i;
      continue;
    }
    weights_ -= thread.weight;
    ended_.push_back(std::move(threads_[i]));
    threads_.erase(threads_.begin() + static_cast<std::ptrdiff_t>(i));
  }
  scheduler_.cancel(next_);
  if (threads_.empty()) return;
  double wait_us = HUGE_VAL;
  for (const auto& thread : threads_) wait_us = std::min(wait_us, thread->owed_us / speed_of(*thread, cores_));
  const Duration from = cores_ == 1 ? std::max(loop_until_, scheduler_.now()) : scheduler_.now();
  const Duration wait(static_cast<std::int64_t>(std::ceil(std::max(wait_us, 0.0))));
  next_ = scheduler_.add(from + wait, [this] { run_due(); }, &owner_, tag_);
}

}  // namespace th::fake
