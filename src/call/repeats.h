#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "env/env.h"

namespace th {

// Knows the keys of the calls that have lately had to wait, at this door or another. Loop thread only.
//
// A client that hears nothing repeats its call, often at another door and with a whole new deadline, although it will
// give up when the first has passed. Such a repeat looks like a fresh call, and the hosts' time for it is wasted.
class Repeats {
 public:
  using Mark = std::uint32_t;  // A hash of a key and its principal. If two are equal, one call loses its turn.
  using Tell = Fn<void(std::vector<Mark>)>;

  // Past the default deadline, and no longer than a refusal's Retry-After.
  static constexpr Duration kMemory = 1s;

  // `tell` is for the other doors to hear().
  Repeats(Loop& loop, Tell tell) : loop_(loop), tell_(std::move(tell)), timer_(loop) {}

  bool is_repeat(Mark mark) const;
  // Passes over a repeat, so that a client that keeps trying gets a new chance.
  void note_waiting(Mark mark);
  void hear(const std::vector<Mark>& marks);

 private:
  void remember(Mark mark);

  Loop& loop_;
  Tell tell_;
  absl::flat_hash_map<Mark, Instant> newer_;  // With when they came, which is after `turned_at_`.
  absl::flat_hash_map<Mark, Instant> older_;
  Instant turned_at_;
  std::vector<Mark> untold_;
  Timer timer_;
};

}  // namespace th
