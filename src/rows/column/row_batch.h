#pragma once

#include <array>
#include <span>
#include <vector>

#include "rows/column/schema.h"
#include "tallyhost/abi/chunk.h"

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

// Which columns each row of an update has. In a batch, a column that a row lacks is null, as is one that it clears.
struct GivenColumns {
  std::uint32_t row_bytes = 0;
  Bytes bitmaps;  // Row after row.

  // One flag for each column of the schema.
  void append(std::span<const std::uint8_t> given);
  bool fits(std::uint32_t rows) const { return bitmaps.size() == std::size_t{rows} * row_bytes; }
  // No row has a column that was added after it was encoded.
  bool has(std::size_t row, std::size_t position) const {
    return position / 8 < row_bytes &&
           ((static_cast<std::uint8_t>(bitmaps[row * row_bytes + position / 8]) >> (position % 8)) & 1) != 0;
  }
};

// Decoded rows. Strings point into the encoded bytes.
struct RowBatch {
  std::size_t columns = 0;
  std::vector<Value> cells;  // Row after row.

  std::uint32_t rows() const { return static_cast<std::uint32_t>(cells.size() / columns); }
  std::span<const Value> row(std::size_t index) const { return {cells.data() + index * columns, columns}; }
};

// The rows of one write, checked and left encoded. A decoded cell takes 24 bytes where an encoded null takes one bit,
// so rows are decoded a slice at a time. Only the first slice, which is all of most writes, stays decoded.
class EncodedRows {
 public:
  static constexpr std::uint64_t kMostBytes = std::uint64_t{1} << 31;  // Rows are found by offsets of 32 bits.

  // Columns that were added or dropped after the rows were encoded are null. Values are checked against their types,
  // but any may be null. Rows of a later version of the schema are Code::unavailable, and malformed ones
  // Code::bad_request. A slice has at most `slice_cells` cells, or one row. The schema and the bytes outlive the
  // result.
  static Result<EncodedRows> open(const Schema& schema, std::string_view bytes, std::size_t slice_cells,
                                  std::uint32_t most_text_bytes = abi::kMaxStringBytes);

  std::uint32_t rows() const { return head_rows_ + static_cast<std::uint32_t>(starts_.size()); }
  bool has_null(std::size_t position) const;

  // It may lie in `scratch`.
  std::span<const Value> row(std::uint32_t index, std::vector<Value>& scratch) const;

  // Calls `visit(slice, index of its first row)` for each slice, until that returns an error.
  template <class Visit>
  Result<> for_each_slice(Visit visit) const {
    if (head_rows_ > 0) TH_TRY(visit(head_, 0U));
    RowBatch slice{.columns = head_.columns};
    for (std::uint32_t first = head_rows_; first < rows(); first += head_rows_) {
      decode(first, std::min(head_rows_, rows() - first), slice.cells);
      TH_TRY(visit(slice, first));
    }
    return {};
  }

 private:
  void decode(std::uint32_t first, std::uint32_t count, std::vector<Value>& cells) const;

  std::span<const Column> stored_;  // The columns that the bytes have.
  std::string_view bytes_;
  std::array<std::uint8_t, kMaxColumns / 8> nulls_{};  // The union of the rows' bitmaps.
  RowBatch head_;
  std::uint32_t head_rows_ = 0;
  std::vector<std::uint32_t> starts_;  // In `bytes_`, of each row after the head.
};

}  // namespace th
