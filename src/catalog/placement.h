#pragma once

#include "catalog/commands.h"
#include "catalog/leader_balancer.h"

namespace th {

struct PlanOptions {
  std::size_t coordinators = 0;           // Without gateways; zero is about the square root of the nodes.
  std::vector<std::uint64_t> size_bytes;  // By PartitionId, or empty.
  std::optional<Loads> loads;             // Without them, nodes lead equally many partitions.
};

// Where every group should be, given the catalog's nodes: as near to its present placement as balance allows. Planning
// again from the result changes nothing. It can take a second on a large cluster, so it belongs on a pool.
Placement plan_placement(const Catalog& catalog, const PlanOptions& options);

// The nodes that should lead partitions, as the catalog stands.
std::vector<NodeId> partition_leaders(const Catalog& catalog);

// The next steps from the catalog's placement towards `target`, repairs first, such that no node has more than
// `most_per_node` replicas on their way to it. The `settled` groups have just arrived.
Moves next_moves(const Catalog& catalog, const Placement& target, const std::vector<GroupId>& settled,
                 std::size_t most_per_node);

}  // namespace th
