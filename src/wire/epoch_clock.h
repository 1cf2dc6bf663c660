#pragma once

#include <algorithm>
#include <optional>

#include "base/ids.h"
#include "env/loop.h"

namespace th {

// Orders the entries of different logs. It is Lamport's clock, in microseconds: it runs with the monotonic clock, every
// message carries it, and a receiver that is behind jumps ahead. Loop thread only.
//
// So no effect has an earlier epoch than its cause, whatever the clocks do, and the entries up to any one epoch are a
// state that the cluster could have had. Say a partition takes a row at epoch 100, and a call counts it. The partial
// leaves with at least 100, so the result is published at 100 or later, and no cut has the result without the row.
//
// Nodes that hear each other differ by the delay of a message, which is less than a write takes. So writes that one
// client makes in turn are in order too, though no message links them.
//
// It starts from the time of day, so that restarts seldom make it jump. It is not that time: one wrong clock takes all
// nodes ahead for good.
class EpochClock {
 public:
  explicit EpochClock(const Loop& loop) : loop_(loop) { witness(Epoch(std::max<std::int64_t>(loop.wall_us(), 1))); }

  Epoch now() const { return Epoch(loop_.now().time_since_epoch().count() + lead_us_); }

  // From here on, now() is at least this.
  void witness(Epoch epoch) {
    const auto seen_us = static_cast<std::int64_t>(std::min(epoch, kLatest).value);
    lead_us_ = std::max(lead_us_, seen_us - loop_.now().time_since_epoch().count());
  }

  // The time of day, by most nodes' clocks.
  std::int64_t time_us() const {
    return agreed_lead_us_ ? loop_.now().time_since_epoch().count() + *agreed_lead_us_ : loop_.wall_us();
  }
  // While this node's clock is wrong: what the others showed at that instant.
  void follow_time(std::int64_t time_us, Instant at) { agreed_lead_us_ = time_us - at.time_since_epoch().count(); }
  void follow_own_time() { agreed_lead_us_.reset(); }

 private:
  static constexpr Epoch kLatest{1ULL << 62};  // Leaves room to run on without overflow.

  const Loop& loop_;
  std::int64_t lead_us_ = INT64_MIN;
  std::optional<std::int64_t> agreed_lead_us_;
};

}  // namespace th
