#include "os/process/background_budget.h"

#include <sys/resource.h>

#include <algorithm>
#include <thread>

namespace th {
namespace {

// Each look takes the core from a call for some microseconds.
constexpr Duration kBetweenLooks = 2ms;
// For 512 bytes, so a read costs what it would take of a disk that gives 128 MB/s.
constexpr Duration kCostOfASector = 4us;

Instant now() { return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()); }

Duration duration_of(timeval time) { return time.tv_sec * 1s + time.tv_usec * 1us; }

}  // namespace

SpareTimeBudget::Watch::Watch(Metrics& metrics, Fn<bool()> calls_queue)
    : calls_queue_(std::move(calls_queue)),
      cost_s_(
          metrics.counter("background_cost_seconds_total", "CPU time of background work, and 8 ms for each MB read.")),
      refusals_(metrics.counter("background_waits_total", "Times that background work was told to wait for calls.")) {
  of_process().set_watch(this);
  BackgroundWork::set_budget(&of_process());
}

SpareTimeBudget::Watch::~Watch() {
  BackgroundWork::set_budget(nullptr);
  of_process().set_watch(nullptr);
}

SpareTimeBudget& SpareTimeBudget::of_process() {
  static auto* const kBudget = new SpareTimeBudget;
  return *kBudget;
}

void SpareTimeBudget::set_watch(Watch* watch) {
  const std::lock_guard lock(mutex_);
  watch_ = watch;
  rest_until_ = {};
}

bool SpareTimeBudget::has_room() {
  const std::lock_guard lock(mutex_);
  if (watch_ == nullptr || !watch_->calls_queue_()) rest_until_ = {};
  if (now() >= rest_until_) return true;
  watch_->refusals_.Increment();
  return false;
}

Duration SpareTimeBudget::await_room(Duration most) {
  const Instant began = now();
  Duration waited{};
  for (; waited < most && !has_room(); waited = now() - began) std::this_thread::sleep_for(kBetweenLooks);
  return waited;
}

Duration SpareTimeBudget::cost_of_thread() {
  rusage used{};
  getrusage(RUSAGE_THREAD, &used);
  return duration_of(used.ru_utime) + duration_of(used.ru_stime) + used.ru_inblock * kCostOfASector;
}

void SpareTimeBudget::charge(Duration cost) {
  const std::lock_guard lock(mutex_);
  if (watch_ == nullptr) return;
  watch_->cost_s_.Increment(std::chrono::duration<double>(cost).count());
  const Instant from = now();
  rest_until_ = std::min(std::max(rest_until_, from) + kRestPerCost * cost, from + kLongestRest);
}

}  // namespace th
