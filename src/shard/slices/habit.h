#pragma once

#include "shard/protocol.h"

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

}  // namespace th::slices
