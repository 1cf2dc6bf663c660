#pragma once

#include <span>

#include "rows/column/schema.h"

namespace th {

std::size_t position_of(const Schema& schema, ColumnId column);
PartitionId partition_of_key(const Value& key, std::uint32_t partitions);

bool same_key(const Schema& schema, std::span<const Value> row, std::span<const Value> other);

// One value of a table's partition column.
struct PartitionKey {
  PartitionId partition;
  abi::Values values;
};
Result<PartitionKey> parse_partition_key(const Schema& schema, std::string_view text, std::uint32_t partitions);

}  // namespace th
