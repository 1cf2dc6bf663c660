#pragma once

#include <vector>

#include "base/ids.h"
#include "base/result.h"

namespace th {

// This node's guess at each group's leader. A wrong guess costs time only. Loop thread only.
class Router {
 public:
  // Constant time. Always names a node for a group of a formed cluster.
  NodeId leader(GroupId group) const;

  // Passes on what a node said of the group. A hint of an older term is ignored.
  void learn(GroupId group, LeaderHint hint);
  // The guess refused, broke or is silent. For the next moment, keeps asking the group's replicas who leads. Cheap to
  // repeat: questions are batched by node and paced.
  void doubt(GroupId group);
  // Called at the end of a turn in which some guess changed.
  void on_change(Task listener);
};

struct Proposal {
  GroupId group;
  Bytes command;
};

// Gets commands committed wherever their groups' leaders are, in one message a host. It resends across changes of
// leader, so a command must be harmless to repeat. Loop thread only.
class Proposer {
 public:
  // Gives each command's outcome, in order, or a retryable error for those not known to be applied in time.
  void submit(std::vector<Proposal> proposals, Duration timeout, Fn<void(std::vector<Result<Bytes>>)> done);
};

}  // namespace th
