#pragma once

#include <algorithm>
#include <chrono>

#include "shard/protocol.h"

namespace th {

// How long orders lately queue, in a way that fewer and fuller waves would ease. That is so when nearly all are slow to
// return, or when one host is swamped: its messages take the CPU before its scans do, and every wide call waits for it.
// One slow route counts for neither.
class Congestion {
 public:
  void note_round_trip(Duration sample, Instant now) {
    roll(now);
    speeds_ += 1.0 / static_cast<double>(std::max(sample, 1us).count());
    ++samples_;
  }

  void note(const Backlog& backlog, Instant now) {
    if (backlog.tasks < kSwampingTasks || Duration(backlog.wait_us) < swamped(now)) return;
    swamped_ = Duration(backlog.wait_us);
    swamped_at_ = now;
  }

  Duration wait(Instant now) {
    roll(now);
    return std::max(typical_, swamped(now));
  }

 private:
  static constexpr Duration kSpan = 400ms;
  static constexpr std::uint64_t kSwampingTasks = 24;

  Duration swamped(Instant now) const { return now - swamped_at_ < 2 * kSpan ? swamped_ : Duration{}; }

  void roll(Instant now) {
    if (now - span_start_ < kSpan) return;
    const bool fresh = samples_ > 0 && now - span_start_ < 2 * kSpan;
    typical_ = Duration(fresh ? static_cast<Duration::rep>(samples_ / speeds_) : 0);
    span_start_ = now;
    speeds_ = 0;
    samples_ = 0;
  }

  Instant span_start_;
  double speeds_ = 0;
  unsigned samples_ = 0;
  Duration typical_{};  // The harmonic mean of the span before.
  Duration swamped_{};
  Instant swamped_at_;
};

}  // namespace th
