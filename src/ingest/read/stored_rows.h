#pragma once

#include "partition/partition.h"

namespace th {

// Of a table in one partition. It fails like PartitionVersion::require().
Result<const Schema*> stored_schema(const PartitionVersion& version, TableId table);

// Gives `visit` the values of each row in the spec's columns, until it returns false. Null `keys` means all rows.
Result<> visit_stored_rows(const PartitionVersion& version, const ScanSpec& spec, const abi::Values* keys,
                           absl::FunctionRef<bool(std::span<const Value>)> visit);

}  // namespace th
