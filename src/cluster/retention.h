#pragma once

#include "cluster/placement/steward.h"

namespace th::cluster {

// Now and then proposes ExpireRows to the partitions that this node leads. It goes by the earlier of most nodes'
// clocks and the catalog's paced time. Loop thread only.
class Retention {
 public:
  Retention(Context context, const Steward& steward);

 private:
  void schedule(Duration delay);
  void expire();

  Context context_;
  const Steward& steward_;
  Timer timer_;
};

}  // namespace th::cluster
