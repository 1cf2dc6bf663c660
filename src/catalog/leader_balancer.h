#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "base/ids.h"

namespace th {

// A host that leads partitions of a total weight w has the load `base + slowness * w`, and none if it leads nothing.
struct HostCost {
  double base = 0;
  double slowness = 1;
};

struct Loads {
  std::vector<double> weights;  // By PartitionId.
  std::map<NodeId, HostCost> hosts;
  HostCost typical;                  // For hosts that are not listed.
  std::vector<double> covered_rows;  // By PartitionId: its share of the rows that calls ask about. May be empty.
  std::set<std::pair<PartitionId, NodeId>> cold;  // Replicas that are not to become leaders.

  HostCost of(NodeId host) const;
  bool is_cold(std::size_t partition, NodeId host) const {
    return cold.contains({PartitionId(static_cast<std::uint32_t>(partition)), host});
  }
};

// How far to level. Hosts near a fair share, or within this bound, are left alone, since every hand-over costs a cold
// cache.
struct Leveling {
  double of_busiest = 0.5;  // Times the load of a host that cannot be relieved.
  // Handing over a hundredth of the partitions must take this many hundredths off the greatest load.
  double price = 0;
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
Leveled level_leaders(std::span<std::vector<NodeId>> partitions, const std::vector<NodeId>& leaders, const Loads& loads,
                      Leveling leveling);

}  // namespace th
