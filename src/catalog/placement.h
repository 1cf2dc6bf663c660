#pragma once

#include <set>

#include "catalog/commands.h"
#include "catalog/leader_balancer.h"

namespace th {

inline constexpr std::uint32_t kLeastCatalogReplicas = 3;

struct PlanOptions {
  std::size_t coordinators = 0;           // Without gateways; zero is about the square root of the nodes.
  std::vector<std::uint64_t> size_bytes;  // By PartitionId, or empty.
  std::optional<Loads> loads;             // Without them, nodes lead equally many partitions.
};

// Where every group should be, given the catalog's nodes: as near to its present placement as balance allows. Planning
// again from the result changes nothing. It can take a second on a large cluster, so it belongs on a pool.
Placement plan_placement(const Catalog& catalog, const PlanOptions& options);

// The nodes that should lead partitions, in order, with the coordinators of this placement.
std::vector<NodeId> partition_leaders(const Catalog& catalog, const Placement& placement);

// The next steps from the catalog's placement towards `target`, repairs first, such that no node has more than
// `most_per_node` replicas on their way to it. Repairs aside, a node that is in `room` takes part in at most that
// many moves at a time, as their destination or as the group's leader. The `settled` groups have just arrived.
Moves next_moves(const Catalog& catalog, const Placement& target, const std::vector<GroupId>& settled,
                 std::size_t most_per_node, const std::map<NodeId, std::size_t>& room = {});

// Gives up the moves to nodes that are dead, draining or full, and keeps in their place the voters that were to leave.
// `voters` has those of moving groups, as their leaders report them. A move that is only slow goes on, and so does one
// to a running node that is draining, if no better node would take its place.
Moves moves_to_take_back(const Catalog& catalog, const Moves& voters);

// Whether some group is on the move and has the nodes that it needs to arrive.
bool moves_under_way(const Catalog& catalog);

}  // namespace th
