#pragma once

#include "partition/partition.h"
#include "shard/run/protocol.h"

namespace th {

// Sorts the orders of one route so that neighbours read much of the same memory: lists by their first key, and others
// by their window and then by their filters. The version is of one of its partitions. It has no effect on an outcome.
std::uint64_t likeness_of(const Job& job, const Targets& targets, const PartitionVersion& version);

}  // namespace th
