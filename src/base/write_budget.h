#pragma once

#include <algorithm>

#include "base/types.h"

namespace th {

// Keeps the socket writes of one lane to a rate that the machine can afford, since a write costs far more than the
// messages in it. A quiet node has credit saved up and writes at once. A busy one runs out, and then writes to all its
// peers on a beat.
class WriteBudget {
 public:
  WriteBudget(Duration write_cost, Duration longest_wait) : write_cost_(write_cost), longest_wait_(longest_wait) {}

  Duration wait(Instant now) const { return std::max(paid_until_ - now, Duration{}); }

  void spend(std::size_t writes, Instant now) {
    const Instant from = std::max(paid_until_, now - kMostCredit);
    paid_until_ = std::min(from + write_cost_ * static_cast<std::int64_t>(writes), now + longest_wait_);
  }

 private:
  static constexpr Duration kMostCredit = 200ms;

  Duration write_cost_;
  Duration longest_wait_;
  Instant paid_until_;
};

}  // namespace th
