#pragma once

#include "catalog/catalog.h"

namespace th::cluster {

// By GroupId: the follower that is to take over if the preferred leader fails, or none. It gets entries first, and
// stands first. Each leader's groups are dealt evenly to its followers and to their zones, so neither the loss of a
// node nor that of a zone piles up on a few. A standby comes first, and the host of a heavy partition last. Every node
// works out the same from the same catalog.
std::vector<NodeId> plan_successors(const Catalog& catalog);

}  // namespace th::cluster
