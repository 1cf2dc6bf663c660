#pragma once

#include "base/ids.h"

namespace th {

// partition_for() a key with this checksum(). It is fixed for ever.
constexpr PartitionId partition_for_hash(std::uint64_t hash, std::uint32_t partitions) {
  return PartitionId(static_cast<std::uint32_t>(((hash >> 32) * partitions) >> 32));
}

// Each partition has one range of hashes. So of another count, only those from `first` to `last` share keys with it.
struct Overlap {
  PartitionId first;
  PartitionId last;
};
constexpr Overlap overlap(PartitionId partition, std::uint32_t partitions, std::uint32_t other_partitions) {
  const auto start = [&](std::uint64_t of) { return ((of << 32) + partitions - 1) / partitions; };
  return {partition_for_hash(start(partition.value) << 32, other_partitions),
          partition_for_hash((start(partition.value + 1) - 1) << 32, other_partitions)};
}

}  // namespace th
