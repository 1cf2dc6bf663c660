#include "os/process/stop_watchdog.h"

#include <unistd.h>

#include "base/log.h"
#include "os/process/logging.h"

namespace th {

StopWatchdog::StopWatchdog() : thread_([this](const std::stop_token& destroyed) { watch(destroyed); }) {}

void StopWatchdog::start(Duration patience) {
  const std::scoped_lock lock(mutex_);
  patience_ = patience;
  changed_.notify_one();
}

void StopWatchdog::watch(const std::stop_token& destroyed) {
  std::unique_lock lock(mutex_);
  if (!changed_.wait(lock, destroyed, [this] { return patience_.has_value(); })) return;
  changed_.wait_for(lock, destroyed, *patience_, [] { return false; });
  if (destroyed.stop_requested()) return;
  log::warn("stopped without waiting any longer for running work");
  finish_logging();
  _exit(0);
}

}  // namespace th
