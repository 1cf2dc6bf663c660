#pragma once

#include "wire/bus.h"

namespace th::sums {

// The menu holds the values that calls filtered by, and sums hold keys, so a purge sends this. The reply comes once
// neither is on the disk.
struct PurgeSums {
  static constexpr MessageKind kKind{306, Lane::calls};
  using Reply = bool;
};

// Has a node make those sums of a stage that it keeps for the table which the stage is to replace. The reply says
// whether to wait and ask again.
struct PrepareSwap {
  static constexpr MessageKind kKind{307, Lane::calls};
  using Reply = bool;
  TableId table;
  TableId stage;
};

}  // namespace th::sums
