#pragma once

#include "cluster/placement/warmer.h"

namespace th::cluster {

// Keeps on disk what calls have read of this node's partitions, and has it read again after a restart. When all nodes
// restart, no leader is left to ask. The file is only a hint, so no failure of it matters. Loop thread only.
class HeatKeeper {
 public:
  // Blocks while it reads the file.
  HeatKeeper(Context context, Warmer& warmer);

  // Hands the warmer those stored partitions that have caught up. Returns whether it is worth waiting for the warmer.
  bool rewarm();

 private:
  void save();

  Context context_;
  Warmer& warmer_;
  Heats unwarmed_;
  bool rewarming_ = false;
  Heats saved_;
  Timer timer_;
};

}  // namespace th::cluster
