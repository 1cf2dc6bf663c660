#pragma once

#include "cluster/routing/catalog_copy.h"

namespace th {

// Runs in place of a node that could not read its log. It tries the log again for some seconds, and sets it aside only
// if a running node says that the others hold every group. The node then starts as a new incarnation. Loop thread only.
class UnreadableLog {
 public:
  // Calls `done` from a later turn, with whether another start is worth it.
  UnreadableLog(Env& env, Fn<void(bool)> done);

 private:
  Result<> find_peers();
  void ask();
  void conclude(bool spare);

  Env& env_;
  Bus bus_;
  Fn<void(bool)> done_;
  Timer timer_;
  Instant give_up_;
  std::vector<NodeId> peers_;
  std::size_t asked_ = 0;
};

}  // namespace th
