#pragma once

#include "base/types.h"

namespace th {

// Tells whether a loop has had next to no rest for a while.
class Unrest {
 public:
  // `rested` is how long the loop has waited for events since it started.
  bool check(Instant now, Duration rested) {
    if (const Duration span = now - window_start_; span >= kWindow) {
      if (window_start_ == Instant{} || (rested - rested_before_) * 8 >= span) rested_at_ = now;
      window_start_ = now;
      rested_before_ = rested;
    }
    return window_start_ - rested_at_ >= kPatience;
  }

 private:
  static constexpr Duration kWindow = std::chrono::milliseconds(25);
  static constexpr Duration kPatience = std::chrono::milliseconds(100);

  Instant window_start_;
  Instant rested_at_;
  Duration rested_before_{};
};

}  // namespace th
