#pragma once

#include <algorithm>
#include <chrono>
#include <optional>

#include "base/types.h"

namespace th {

// The recent worker time of one partition, for one kind of order. A few slow runs, as on a new leader with a cold
// cache or in a process that was paused, must not pass for the usual cost: multiplied by a queue, they would look like
// overload. So a sample far above the average counts only once it keeps coming.
class CostEstimate {
 public:
  using Cost = std::chrono::nanoseconds;

  Cost get() const { return average_; }
  bool measured() const { return measured_; }

  // For a run that had to decode blocks. That is soon over, unless the row cache is too small.
  void add_cold(Cost sample, Instant now) {
    if (!last_cold_ || now - *last_cold_ > kWarmingTime) cold_since_ = now;
    last_cold_ = now;
    if (now - cold_since_ >= kWarmingTime) add(sample);
  }

  void add(Cost sample) {
    if (sample <= kOutlierFactor * average_) {
      outliers_ = 0;
      measured_ = true;
      samples_ = std::min(samples_ + 1, kWindow);
      average_ += (sample - average_) / samples_;
      return;
    }
    least_outlier_ = outliers_ == 0 ? sample : std::min(least_outlier_, sample);
    if (++outliers_ < kOutliersToBelieve) return;
    average_ = least_outlier_;
    measured_ = true;
    outliers_ = samples_ = 0;
  }

 private:
  static constexpr int kWindow = 32;
  static constexpr int kOutlierFactor = 8;
  static constexpr int kOutliersToBelieve = 3;
  static constexpr Duration kWarmingTime = 2s;

  // Until there is a sample: enough to spread a wide order over the idle workers.
  Cost average_ = std::chrono::microseconds(200);
  Cost least_outlier_{};
  int samples_ = 0;
  int outliers_ = 0;
  bool measured_ = false;
  Instant cold_since_;
  std::optional<Instant> last_cold_;
};

}  // namespace th
