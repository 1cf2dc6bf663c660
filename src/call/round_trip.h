#pragma once

#include <algorithm>
#include <chrono>

#include "base/types.h"

namespace th {

// How long orders have lately taken. It is a harmonic mean, so that it grows only when nearly all are slow, and not for
// one slow host or route.
class RoundTrip {
 public:
  void add(Duration sample, Instant now) {
    roll(now);
    speeds_ += 1.0 / static_cast<double>(std::max(sample, 1us).count());
    ++samples_;
  }

  Duration typical(Instant now) {
    roll(now);
    return typical_;
  }

 private:
  static constexpr Duration kSpan = 400ms;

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
  Duration typical_{};  // In the span before.
};

}  // namespace th
