#pragma once

#include "base/types.h"

namespace th {

// Holds the rate of new calls to what the coordinator's own loop can carry. A wide call costs the loop a few
// microseconds a host, most of it long after admission, and a loop that falls behind misses heartbeats as well as
// deadlines. So once the loop has had no rest for a while, the rate is cut until it rests again, then let back up.
class Throttle {
 public:
  // `rested` is how long the loop has waited for events since it started.
  bool admit(Instant now, Duration rested);

 private:
  void adjust(Duration span, Duration rested);

  Instant window_start_;
  Duration rested_before_{};
  unsigned admitted_ = 0;  // In this window.
  unsigned restless_windows_ = 0;
  Duration spacing_{};                                      // Between calls; zero while there is no limit.
  Duration usual_spacing_ = std::chrono::milliseconds(10);  // Between the calls of recent windows with some rest.
  Instant next_call_;
};

}  // namespace th
