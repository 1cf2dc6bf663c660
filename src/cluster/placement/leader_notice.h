#pragma once

#include "catalog/commands.h"
#include "cluster/routing/protocol.h"

namespace th::cluster {

// Gives notice of planned changes of partitions' leaders, and holds them back until every new leader has warmed up, so
// that all happen in one moment. Until a host's partitions have stopped changing, it has no use for its copy of recent
// rows, and its wide calls cost many times as much. For the catalog's leader.
class LeaderNotice {
 public:
  // For the next sweep.
  const std::map<NodeId, std::vector<GroupId>>& to_lead() const { return to_lead_; }
  // After each sweep. Takes the changes that are to wait out of `moves`, until the notice has lasted for `longest`.
  void hold_back(const Catalog& catalog, Moves& moves, const std::vector<Beat>& beats, Instant now, Duration longest);

 private:
  std::map<NodeId, std::vector<GroupId>> to_lead_;
  Instant given_at_;
};

}  // namespace th::cluster
