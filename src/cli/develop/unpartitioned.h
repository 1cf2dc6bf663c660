#pragma once

#include <span>

#include "shard/feed.h"

namespace th::develop {

// Runs a job's function once, over the rows of all these partitions as if they were one. A join then finds every
// matching row, whatever its key.
Result<Bytes> run_unpartitioned(const Program& program, const Job& job, const Targets& targets,
                                std::span<const Feed::Shard> shards, Duration time_left);

}  // namespace th::develop
