#pragma once

#include "env/loop.h"
#include "os/loop/poller.h"

namespace th {

// Descriptors of a loop that can be left alone for a moment, so that what arrives meanwhile wakes no one. That loop's
// thread only.
class PacedPoller final : Poller::Watcher {
 public:
  static constexpr Duration kLongestPause = 6ms;

  PacedPoller(Loop& loop, Poller& outer) : loop_(loop), outer_(outer), pause_(loop) { watch(true); }

  Poller& poller() { return poller_; }
  // Does nothing during a pause, which ends at most kLongestPause after the last look.
  void pause_until(Instant end);

 private:
  void on_ready(bool readable, bool writable) override;
  void watch(bool wanted) { outer_.watch(poller_.descriptor(), *this, {.read = wanted}); }

  Loop& loop_;
  Poller& outer_;
  Poller poller_;
  Timer pause_;
  Instant looked_at_;
};

}  // namespace th
