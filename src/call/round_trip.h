#pragma once

#include <algorithm>

#include "base/types.h"

namespace th {

// How long waves have lately taken to come back, on average. One slow host among many hardly moves it.
class RoundTrip {
 public:
  void add(Duration sample, Instant now) {
    roll(now);
    sum_ += std::min(sample, kSpan);
    ++samples_;
  }

  Duration mean(Instant now) {
    roll(now);
    return mean_;
  }

 private:
  static constexpr Duration kSpan = 400ms;

  void roll(Instant now) {
    if (now - span_start_ < kSpan) return;
    mean_ = samples_ > 0 && now - span_start_ < 2 * kSpan ? sum_ / samples_ : Duration{};
    span_start_ = now;
    sum_ = {};
    samples_ = 0;
  }

  Instant span_start_;
  Duration sum_{};
  std::int64_t samples_ = 0;
  Duration mean_{};  // Of the span before.
};

}  // namespace th
