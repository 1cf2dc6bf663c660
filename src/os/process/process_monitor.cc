#include "os/process/process_monitor.h"

#include <ctime>

#include "base/log.h"
#include "base/memory_account.h"
#include "os/process/memory_watch.h"
#include "os/process/process.h"

namespace th {
namespace {

constexpr Duration kTick = 100ms;
constexpr std::uint64_t kTicksInSample = 10;
constexpr Duration kStall = 200ms;
constexpr std::uint64_t kHugePagesFromBytes = 192_MiB;
// Huge pages add some tens of MiB in a burst, for which a smaller node keeps too little free.
constexpr std::uint64_t kLeastMemoryForHugePages = 2_GiB;

void follow(prometheus::Counter& counter, clockid_t clock) {
  timespec used{};
  clock_gettime(clock, &used);
  counter.Increment(static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9 - counter.Value());
}

}  // namespace

ProcessMonitor::ProcessMonitor(Loop& loop, Metrics& metrics)
    : loop_(loop),
      timer_(loop),
      lag_(metrics.latency("loop_lag_seconds", "How late the loop fires a timer.")),
      cpu_(metrics.counter("process_cpu_seconds_total", "CPU time of the process.")),
      loop_cpu_(metrics.counter("loop_cpu_seconds_total", "CPU time of the loop's thread.")),
      resident_(metrics.gauge("process_resident_bytes", "Resident memory of the process.")) {
  metrics.gauge("process_start_time_seconds", "When the process started, since the Unix epoch.").SetToCurrentTime();
  sample();
  schedule();
}

void ProcessMonitor::schedule() {
  timer_.start(kTick, [this, due = loop_.now() + kTick] {
    const Duration lag = loop_.now() - due;
    lag_.Observe(std::chrono::duration<double>(lag).count());
    if (lag > kStall) log::warn("the loop ran {} ms late", lag / 1ms);
    if (++ticks_ % kTicksInSample == 0) sample();
    schedule();
  });
}

void ProcessMonitor::sample() {
  follow(cpu_, CLOCK_PROCESS_CPUTIME_ID);
  follow(loop_cpu_, CLOCK_THREAD_CPUTIME_ID);
  const std::uint64_t resident = resident_bytes();
  resident_.Set(static_cast<double>(resident));
  if (resident > kHugePagesFromBytes && MemoryAccount::of_process().bound_bytes() >= kLeastMemoryForHugePages)
    allow_huge_pages(true);
}

}  // namespace th
