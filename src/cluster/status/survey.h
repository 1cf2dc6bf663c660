#pragma once

#include "cluster/routing/protocol.h"

namespace th::cluster {

using Inspections = std::map<NodeId, Inspection>;

// Puts together what the nodes that answered have said of themselves and of their replicas. It does no IO.
ClusterReport survey(const Catalog& catalog, const Inspections& inspections);

}  // namespace th::cluster
