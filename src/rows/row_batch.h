#pragma once

#include <span>
#include <vector>

#include "rows/schema.h"

namespace th {

// Encodes rows for a write. Cheap to make: a small body needs one for nearly every row.
class RowBatchBuilder {
 public:
  // The schema outlives the builder.
  explicit RowBatchBuilder(const Schema& schema);

  // One value for each column of the schema, in order, already checked against its type.
  void append(std::span<const Value> row);
  std::uint32_t rows() const { return rows_; }
  std::size_t size_bytes() const { return bytes_.size(); }
  Bytes finish() && { return std::move(bytes_); }

 private:
  const Schema* schema_;
  Bytes bytes_;
  std::uint32_t rows_ = 0;
};

// Decoded rows. Strings point into the encoded bytes.
struct RowBatch {
  std::size_t columns = 0;
  std::vector<Value> cells;  // Row after row.

  std::uint32_t rows() const { return static_cast<std::uint32_t>(cells.size() / columns); }
  std::span<const Value> row(std::size_t index) const { return {cells.data() + index * columns, columns}; }
};

// Columns that were added after the batch was built are null. Values are checked against their types, but any may be
// null. A batch of a later version of the schema is Code::unavailable, and a malformed one Code::bad_request.
Result<RowBatch> decode_rows(const Schema& schema, std::string_view bytes);

}  // namespace th
