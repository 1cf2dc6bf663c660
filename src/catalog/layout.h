#pragma once

// The first placement of a new cluster. Later changes only repair it; see Balancer.

#include <span>

#include "catalog/catalog.h"

namespace th {

// Puts each group on neighbours in a ring of these nodes, so a node has 2 * (replicas - 1) peers.
void lay_out_in_a_ring(const Catalog& catalog, const std::vector<NodeId>& nodes, std::span<std::vector<NodeId>> groups);

// A ring on a small cluster. On a larger one a node's peers are far from it and from each other by their ids, since
// machines that were started together are often slow together. With three replicas it has six.
// The first member of a group leads it. Unequal zones may leave some groups too narrow, for a Balancer to mend.
void lay_out_partitions(const Catalog& catalog, const std::vector<NodeId>& nodes,
                        std::span<std::vector<NodeId>> groups);

}  // namespace th
