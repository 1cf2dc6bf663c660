#pragma once

#include "sandbox/program.h"
#include "sandbox/watch.h"

namespace th::query {

// Holds a query's code to its allowance, as a Watch does a guest's. The code says how much it has done, in units of
// about a nanosecond, and after each millisecond of that the meter looks at the clocks, and whether anyone still waits.
// CPU counts from the first look, so a short run makes no system call. One thread.
class Meter {
 public:
  explicit Meter(const Allowance& allowance) : allowance_(allowance) {}

  Result<> spend(std::uint64_t units) { return (unseen_ += units) < kUnitsBetweenLooks ? Result<>() : look(); }
  void restart_cpu_limit() { cpu_start_.reset(); }

 private:
  static constexpr std::uint64_t kUnitsBetweenLooks = 1'000'000;

  Result<> look() {
    unseen_ = 0;
    if (allowance_.withdrawn != nullptr && *allowance_.withdrawn)
      return fail(Code::deadline, "withdrawn", "the call has ended");
    const Duration now = Watch::thread_cpu();
    start_ = start_.value_or(now);
    cpu_start_ = cpu_start_.value_or(now);
    if (now - *cpu_start_ > allowance_.budget.cpu_ms * 1ms)
      return fail(Code::budget, "cpu", "the query used more than its {} ms of CPU", allowance_.budget.cpu_ms);
    if (now - *start_ > Watch::kDeadlineGrace && Watch::steady_time() - began_ > allowance_.time_left)
      return fail(Code::deadline, "slow_function", "the deadline passed while the query ran");
    return {};
  }

  const Allowance allowance_;
  const Duration began_ = Watch::steady_time();
  std::uint64_t unseen_ = 0;
  std::optional<Duration> start_;
  std::optional<Duration> cpu_start_;
};

}  // namespace th::query
