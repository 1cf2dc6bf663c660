#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/result.h"
#include "base/types.h"

namespace th {

// Recognises a call that comes back sooner after its refusal than Retry-After asked. A call is known by a hash, and a
// collision only delays one.
class EarlyRetries {
 public:
  static constexpr Duration kRetryAfter = std::chrono::seconds(1);  // The least that the header can say.

  static Error refusal() {
    return {Code::unavailable, "overloaded", "this route is overloaded, and the retry came before Retry-After"};
  }

  void note_refusal(std::uint64_t call, Instant now) {
    if (now - recent_since_ >= kRetryAfter || recent_.size() >= kMostRemembered) {
      older_ = std::exchange(recent_, {});
      recent_since_ = now;
    }
    recent_[call] = now;
  }

  bool is_early(std::uint64_t call, Instant now) const {
    for (const Refusals* refusals : {&recent_, &older_}) {
      if (const auto found = refusals->find(call); found != refusals->end()) return now - found->second < kRetryAfter;
    }
    return false;
  }

 private:
  using Refusals = absl::flat_hash_map<std::uint64_t, Instant>;
  static constexpr std::size_t kMostRemembered = 100'000;  // A second of what one gateway can refuse.

  Refusals recent_;
  Refusals older_;
  Instant recent_since_;
};

}  // namespace th
