#pragma once

#include "shard/run/protocol.h"

namespace th::slices {

// A family that keeps being asked about long windows, and so is worth slicing ahead. Sent between nodes, and stored.
struct Habit {
  Job job;  // Without a window.
  // The orders that its windows have covered.
  std::int64_t first = 0;
  std::int64_t last = 0;
  bool abridges = false;
};

struct AskHabits {
  static constexpr MessageKind kKind{303, Lane::bulk};
  using Reply = std::vector<Habit>;
};

// A habit holds the values that calls filtered by, so a purge sends this. The reply comes once none is on the disk.
struct ForgetHabits {
  static constexpr MessageKind kKind{306, Lane::calls};
  using Reply = bool;
};
// For this long after that, a node learns nothing from its peers, whom the same purge may not have reached yet.
inline constexpr Duration kDeafAfterForgetting = 1min;

}  // namespace th::slices
