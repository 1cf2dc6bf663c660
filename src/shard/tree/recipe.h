#pragma once

#include "shard/run/protocol.h"
#include "shard/tree/grain.h"

namespace th::slices {

// All that it takes to make a standing family's slices. Sent between nodes, and stored.
struct Recipe {
  Job job;                   // Without a window.
  std::int64_t first = 0;    // The lowest order that its windows have covered.
  std::int64_t idle_us = 0;  // Since its last order.
  Grain::Memo grain;
};

struct AskRecipes {
  static constexpr MessageKind kKind{303, Lane::bulk};
  using Reply = std::vector<Recipe>;
};

// Recipes hold the values that calls filtered by, and slices hold keys, so a purge sends this. The reply comes once
// neither is on the disk.
struct ForgetSlices {
  static constexpr MessageKind kKind{306, Lane::calls};
  using Reply = bool;
};

// Has a node make the slices of a stage that it keeps for the table which the stage is to replace. The reply says
// whether to wait and ask again. From kStagingLevel on.
struct PrepareSwap {
  static constexpr MessageKind kKind{307, Lane::calls};
  using Reply = bool;
  TableId table;
  TableId stage;
};

}  // namespace th::slices
