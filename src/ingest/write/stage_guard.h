#pragma once

#include "catalog/staging.h"
#include "cluster/cluster.h"
#include "ingest/write/write.h"

// What a node does before it deletes a row, or refuses one, by its copy of the catalog. Loop thread only.
namespace th {

inline constexpr Duration kRefreshPatience = 2s;

// Succeeds once the node's copy has that stage no more. The swap may have come first, so the caller must look the table
// up again.
void void_stage(Env& env, Cluster& cluster, AbandonStage abandon, Instant deadline, Done<> done);

// For a keyed write to a table that has been swapped, whose note names no generation, as before level 4. It fails if a
// swap may have undone shares that the partitions remember. So each try marks its generation before the first share,
// and shares without that mark count only if they are all there. The write is split, and outlives the call.
void confirm_shares(Cluster& cluster, const Write& write, TableId generation, const KeyNote& note, Instant deadline,
                    Done<> done);

// Gives the refusal if the catalog is still at the version on which it rests, and else an error that asks for a retry.
void confirm_refusal(Cluster& cluster, std::uint64_t version, Error refusal, Fn<void(Error)> done);

}  // namespace th
