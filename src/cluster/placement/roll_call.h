#pragma once

#include <set>

#include "cluster/routing/catalog_copy.h"

namespace th::cluster {

// Finds out whether a node that was cut off has all the links back that its calls will take. A network heals link by
// link, and a leader that one coordinator cannot reach delays all of that one's calls. Loop thread only.
class RollCall {
 public:
  explicit RollCall(Context context) : context_(context) {}

  // The node is cut off now.
  void restart();
  // Asks those that have not answered since. To be called often once the cut has ended.
  void tick();
  // Whether all have answered that the catalog has as active, or they have had long enough. Those that come back
  // meanwhile are asked too.
  bool is_complete() const { return is_complete_ || context_.env.loop.now() >= until_; }

 private:
  std::set<NodeId> partners() const;

  Context context_;
  std::set<NodeId> answered_;
  std::set<NodeId> asked_;
  bool is_complete_ = false;
  Instant until_ = Instant::min();
};

}  // namespace th::cluster
