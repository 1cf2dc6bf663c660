#pragma once

#include <map>

#include "base/ids.h"
#include "base/types.h"

namespace th {

// Tells a full host from bad luck. A pure state machine.
//
// Among hundreds of hosts, one is always in a bad moment: its core is taken away, or it waits for its disk. Every wide
// call then waits for some host, however few calls there are, and refusing any would shorten no wait. A host that has
// too much to do is different: it is the last time after time.
class Laggards {
 public:
  // A call has waited for this host for so much longer than for nine in ten. Returns the part of that which says
  // nothing of the load: all but the host's share of such waits in the last few seconds.
  Duration excuse(NodeId host, Duration lag, Instant now) {
    if (lag <= 0us) return {};
    if (now > halved_at_ + kHalfLife) halve(now);
    const Duration own = lags_[host] += lag;
    all_ += lag;
    return std::chrono::duration_cast<Duration>((1 - own * 1.0 / all_) * lag);
  }

 private:
  static constexpr Duration kHalfLife = 1s;

  void halve(Instant now) {
    halved_at_ = now;
    all_ = {};
    for (auto& [host, lag] : lags_) all_ += lag /= 2;
  }

  std::map<NodeId, Duration> lags_;
  Duration all_{};
  Instant halved_at_;
};

}  // namespace th
