#pragma once

#include <absl/functional/function_ref.h>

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
  // Runs a step of the stop. If the watchdog has been started, the process also ends once that takes so long.
  void hurry(const char* what, Duration patience, absl::FunctionRef<void()> step);

 private:
  struct Deadline {
    std::chrono::steady_clock::time_point at;
    const char* what = nullptr;

    bool operator==(const Deadline&) const = default;
  };

  void set(Deadline deadline);
  void watch(const std::stop_token& destroyed);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<Deadline> deadline_;  // Only the owner's thread changes it.
  std::jthread thread_;
};

}  // namespace th
