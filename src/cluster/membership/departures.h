#pragma once

#include "cluster/routing/protocol.h"

namespace th::cluster {

// The draining nodes on which nothing lives alone any more: no group names them, and each listed artifact that they may
// hold is on a majority of the catalog's replicas. One that is silent may hold any, until it is declared lost.
//
// The beats answer a sweep that began with the catalog `before`.
std::vector<NodeId> drained_nodes(const Catalog& catalog, const Catalog& before, const std::vector<Beat>& beats);

}  // namespace th::cluster
