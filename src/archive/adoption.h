#pragma once

#include "archive/log_reading.h"

namespace th::archive {

// In the data folder. `folder adopt --original-is-gone` leaves the first there, and a node the second when it starts
// without a catalog.
inline constexpr const char* kAdoptionMark = "adopted";
inline constexpr const char* kNewcomerMark = "cluster/newcomer";

// Keeps a copy of a cluster from writing its original's archive. Loop thread only.
//
// A folder that was adopted without a release has the same bytes whether its node has moved or has been cloned. But a
// node that has moved finds the other disks of its cluster, and a clone finds only clones and new disks. So adopted
// folders and new disks are in doubt until they meet a node that is not, or the operator starts the archive. A lost
// message can only make a doubt last longer.
class Adoption {
 public:
  // Blocks while it reads or stores the marks. The catalog must still be the one that came with the folder.
  explicit Adoption(Context context);

  // Before level 3 a new disk cannot ask, and goes unchecked.
  bool is_in_doubt() const { return is_adopted_ || (is_new_ && context_.env.level >= 3); }
  void end_doubt();

 private:
  void ask_peers();

  Context context_;
  bool is_adopted_ = false;
  bool is_new_ = false;
  Timer timer_;
};

}  // namespace th::archive
