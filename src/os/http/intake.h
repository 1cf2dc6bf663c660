#pragma once

#include <algorithm>
#include <atomic>

#include "os/loop/event_loop.h"

namespace th {

// Has a busy server read its requests in batches, on a beat that all its loops share. Safe from any thread.
//
// A call passes between threads a dozen times, and each time costs more than the call's own work there. Requests that
// enter together stay together, and share that cost. The beat slows with the number of requests that are unanswered, so
// a few clients that wait for each answer are never held up.
class Intake {
 public:
  // Returns when the next requests should be read.
  Instant enter(Instant now) {
    const std::int64_t unanswered = ++unanswered_;
    if (unanswered < kFewRequests) return now;
    Instant beat = next_beat_;
    const Instant next = now + std::min(unanswered * kPauseForRequest, PacedPoller::kLongestPause);
    return beat <= now && next_beat_.compare_exchange_strong(beat, next) ? next : beat;
  }

  void leave() { --unanswered_; }

 private:
  // journal/cheap-gateway.md has what other values cost.
  static constexpr std::int64_t kFewRequests = 8;
  static constexpr Duration kPauseForRequest = 120us;

  std::atomic<std::int64_t> unanswered_ = 0;
  std::atomic<Instant> next_beat_;
};

}  // namespace th
