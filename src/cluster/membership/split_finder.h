#pragma once

#include "cluster/routing/catalog_copy.h"

namespace th::cluster {

// A rescue under a release before 0.3.0 could leave a node's copy of the catalog with other tokens than the group has,
// under the same stamp, so that no sweep shows it. If such a release may have declared a disk lost, the catalog's
// leader reads each node's copy once, one in each `sweep_interval`. See mend_split(). Loop thread only.
class SplitFinder {
 public:
  explicit SplitFinder(Context context);

 private:
  void look();
  void look_later();
  // Returns whether the copy needs no further look.
  bool compare(const Catalog& copy);

  Context context_;
  Timer timer_;
  std::set<NodeId> compared_;
  NodeId last_asked_;
};

}  // namespace th::cluster
