#pragma once

#include <map>
#include <vector>

#include "cluster/routing/protocol.h"

namespace th::cluster {

// Of a host's time. Beyond it, a partition is not drawn back to its preferred leader.
inline constexpr double kBusiestAfterARecall = 0.75;

// A partition that a strained host leads.
struct Led {
  GroupId group;
  double weight = 1;  // In ordinary partitions.
  std::vector<NodeId> followers;
  NodeId home;  // Its preferred leader.
};

// See Strain.
struct Need {
  Duration wait;
  double excess = 0;
  double busiest_taker = 1;  // After the loan. A host without a long queue lends only to one that stays less busy.
};

// Which leaders a host hands over now, and to whom: its excess and a little more, to the followers that are then least
// busy. It is nothing unless those wait far less and keep some room. So a cluster that is full everywhere stays as it
// is, and no taker has cause to hand the partition back.
std::map<GroupId, NodeId> choose_loans(Need need, const std::vector<Led>& led, std::map<NodeId, Room> rooms);

}  // namespace th::cluster
