#pragma once

#include "catalog/forgotten.h"
#include "partition/partition.h"

namespace th {

// The partition must have it.
inline FoundTable found_in(const PartitionVersion& stored, TableId id, std::uint64_t version) {
  return {id, stored.first_generation_of(id), version, stored.find(id)->layout->shape->schema};
}

}  // namespace th
