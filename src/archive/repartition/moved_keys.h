#pragma once

#include "archive/repartition/old_partitions.h"

namespace th::archive {

// The claim of an Idempotency-Key, with the outcomes of its write's shares in its note. See FormerShares.
struct MovedKey {
  WriteId id;
  std::int64_t date_us = 0;  // By OldPartitions::clock_us().
  std::int64_t place = 0;
  Bytes outcome;

  // As WriteMemory keeps it.
  std::array<Value, WriteMemory::kPositions> row() const;
};

// By new partition, oldest first. All else that the old ones remembered under an id ends with the old cluster.
Result<std::vector<std::vector<MovedKey>>> move_keys(OldPartitions& old, std::uint32_t partitions);

}  // namespace th::archive
