#include "os/process/stop_watchdog.h"

#include <unistd.h>

#include "base/log.h"
#include "os/process/logging.h"

namespace th {

StopWatchdog::StopWatchdog() : thread_([this](const std::stop_token& destroyed) { watch(destroyed); }) {}

void StopWatchdog::start(Duration patience) { set({std::chrono::steady_clock::now() + patience, "running work"}); }

void StopWatchdog::hurry(const char* what, Duration patience, absl::FunctionRef<void()> step) {
  const std::optional<Deadline> whole = deadline_;
  if (whole) set({std::min(whole->at, std::chrono::steady_clock::now() + patience), what});
  step();
  if (whole) set(*whole);
}

void StopWatchdog::set(Deadline deadline) {
  const std::scoped_lock lock(mutex_);
  deadline_ = deadline;
  changed_.notify_one();
}

void StopWatchdog::watch(const std::stop_token& destroyed) {
  std::unique_lock lock(mutex_);
  if (!changed_.wait(lock, destroyed, [this] { return deadline_.has_value(); })) return;
  Deadline seen = *deadline_;
  while (changed_.wait_until(lock, destroyed, seen.at, [&] { return deadline_ != seen; })) seen = *deadline_;
  if (destroyed.stop_requested()) return;
  log::warn("stopped without waiting any longer for {}", seen.what);
  finish_logging();
  _exit(0);
}

}  // namespace th
