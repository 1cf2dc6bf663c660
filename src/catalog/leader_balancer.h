#pragma once

#include <set>
#include <span>
#include <vector>

#include "base/ids.h"

namespace th {

struct Loads {
  std::vector<double> weights;                    // By PartitionId. A host's load is the sum of those that it leads.
  std::vector<double> rows;                       // The same. May be empty.
  std::set<std::pair<PartitionId, NodeId>> cold;  // Replicas that are not to become leaders.

  bool is_cold(std::size_t partition, NodeId host) const {
    return cold.contains({PartitionId(static_cast<std::uint32_t>(partition)), host});
  }
};

struct Leveled {
  double fair = 0;
  double most_before = 0;
  double most_after = 0;
  bool adds_a_standby = false;  // For the heaviest partition.
};

// Lowers the greatest load by changing which member of each partition comes first, and so leads. Only `leaders` take
// or give up anything. A host that takes a partition may pass others on in turn: if A leads {11, 1} and the 1 can go
// only to B, which is full, B hands one of its own to C.
//
// The host of a partition that outweighs a host's share takes no other. Such a partition would sink a successor that
// has work of its own. So one of its followers becomes a *standby*, which leads nothing, if that costs the others
// little. journal/standbys.md has the figures.
Leveled level_leaders(std::span<std::vector<NodeId>> partitions, const std::vector<NodeId>& leaders,
                      const Loads& loads);

}  // namespace th
