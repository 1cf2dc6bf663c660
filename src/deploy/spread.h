#pragma once

#include "deploy/blobs.h"

// The two ways in which a deploy sends an artifact out. Loop thread only.
namespace th::deploy {

// Succeeds as soon as a majority of `nodes` hold the blobs durably.
void keep_on_majority(Bus& bus, const std::vector<NodeId>& nodes, const std::vector<Blob>& blobs, Done<> done);

// Has each node load the program, which this node can serve, and reports how many did. A node that is warm becomes
// the source for a few more, so that no node's link carries all the copies. It waits for a silent node
// for Limits::warm_timeout, and for one that prepares to replace another program for thrice Limits::sums_patience,
// or as much of that as is left to a deploy that has `spent` some of its time. Fails if a node has no room for it.
void warm_nodes(Env& env, Bus& bus, std::vector<NodeId> nodes, const Warm& request, Duration spent,
                Done<std::size_t> done);

}  // namespace th::deploy
