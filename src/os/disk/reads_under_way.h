#pragma once

#include <absl/cleanup/cleanup.h>

#include <chrono>
#include <list>
#include <mutex>

namespace th {

// When the reads that have not returned yet began. Safe from any thread.
class ReadsUnderWay {
  using Clock = std::chrono::steady_clock;

 public:
  // The read lasts as long as the result lives.
  [[nodiscard]] auto begin_read() {
    const std::lock_guard lock(mutex_);
    return absl::Cleanup([this, start = starts_.insert(starts_.end(), Clock::now())] {
      const std::lock_guard again(mutex_);
      starts_.erase(start);
    });
  }

  bool any_exceeds(Clock::duration limit) const {
    const std::lock_guard lock(mutex_);
    return !starts_.empty() && Clock::now() - starts_.front() > limit;
  }

 private:
  mutable std::mutex mutex_;
  std::list<Clock::time_point> starts_;  // Oldest first.
};

}  // namespace th
