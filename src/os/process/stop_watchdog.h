#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "base/types.h"

namespace th {

// Ends the process if a stop takes too long, as when a worker is in a long call or a disk hangs. That is as safe as a
// crash. Its thread is made at once, since none may be had when the stop comes.
class StopWatchdog {
 public:
  StopWatchdog();

  // The process ends after this time, unless the watchdog has been destroyed.
  void start(Duration patience);

 private:
  void watch(const std::stop_token& destroyed);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<Duration> patience_;
  std::jthread thread_;
};

}  // namespace th
