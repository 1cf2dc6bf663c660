#pragma once

#include "catalog/staging.h"
#include "cluster/cluster.h"

// What a node does before it deletes a row, or refuses one, by its copy of the catalog. Loop thread only.
namespace th {

inline constexpr Duration kRefreshPatience = 2s;

// Succeeds once the node's copy has that stage no more. The swap may have come first, so the caller must look the table
// up again.
void void_stage(Env& env, Cluster& cluster, AbandonStage abandon, Instant deadline, Done<> done);

// Gives the refusal if the catalog is still at the version on which it rests, and else an error that asks for a retry.
void confirm_refusal(Cluster& cluster, std::uint64_t version, Error refusal, Fn<void(Error)> done);

}  // namespace th
