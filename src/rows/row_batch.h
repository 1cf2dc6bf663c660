#pragma once

#include <span>

#include "rows/schema.h"

namespace th {

// Encodes rows for a write. Cheap to make: a small body needs one for nearly every row.
class RowBatchBuilder {
 public:
  // The schema outlives the builder.
  explicit RowBatchBuilder(const Schema& schema);

  // One value for each column of the schema, in order, already checked against its type.
  void append(std::span<const Value> row);
  std::uint32_t rows() const;
  Bytes finish() &&;
};

}  // namespace th
