#pragma once

// Which versions of its partitions an order may read. Safe from any thread.

#include "shard/run/order_run.h"

namespace th {

// Refuses versions that have a part of a follower's transaction, or other columns than the job was planned for.
Result<> check_versions(const Job& job, const Program& program, std::span<const OrderRun::Shard> shards);

// Whether the order may read this later version in place of that of one of its shards.
bool may_move_to(const OrderRun::Setup& setup, const OrderRun::Shard& shard, const PartitionVersion& later);

OrderRun::Versions versions_of(std::span<const OrderRun::Shard> shards);

}  // namespace th
