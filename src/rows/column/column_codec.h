#pragma once

// How one column of a block is stored (docs/internals/formats/blocks.md).

#include "rows/column/frames.h"

namespace th::rows {

void encode_column(const ColumnValues& column, ColumnType type, Bytes& out);
// Safe on any bytes. The result keeps what it needs of them.
Result<ColumnValues> decode_column(std::string_view bytes, std::uint32_t rows, ColumnType type,
                                   OnlyRows only = std::nullopt);

// The same, straight into the form that scans read. `shared` is as for an OwnedColumn.
Result<OwnedColumn> decode_whole(std::string_view bytes, std::uint32_t rows, ColumnType type, SharedDictionary* shared);

// The same, for a column of keys. It keeps the stored dictionary, which spares hashing every row.
Result<CodedTokens> decode_tokens(std::string_view bytes, std::uint32_t rows, ColumnType type);

// Where some frames of a column lie. Their bytes end where the next ones start.
struct Extent {
  std::int64_t base = 0;  // As in Frames.
  std::uint32_t offset = 0;
  std::uint32_t sum = 0;  // For the caller to fill in.
};

// Where the *strips* of a column lie, which are some whole frames of rows that can be decoded without the others.
// Each list ends with one more extent, which has no frames.
struct ColumnMap {
  std::uint32_t codes = 0;         // Of its dictionary; 0 if it has none.
  std::vector<Extent> dictionary;  // All in one. Empty if it has none, like the next.
  std::vector<Extent> nulls;
  std::vector<Extent> values;
};

// The bytes of one extent of such a list, among some that start at the offset `first`.
inline std::string_view bytes_of(std::span<const Extent> extents, std::size_t at, std::string_view bytes,
                                 std::uint32_t first = 0) {
  return bytes.substr(extents[at].offset - first, extents[at + 1].offset - extents[at].offset);
}

// Some rows that start with a frame. More frames may follow theirs.
struct EncodedPage {
  std::uint32_t rows = 0;
  Frames values;
  Frames nulls;
  std::uint32_t codes = 0;
  std::shared_ptr<const OwnedColumn> dictionary;
};

// These are safe on any bytes too. `strip_rows` is a multiple of kFrameRows, or all rows.
Result<ColumnMap> map_column(std::string_view bytes, std::uint32_t rows, ColumnType type, std::uint32_t strip_rows);
// The dictionary of a column of strings, as the texts of a column without rows.
Result<ColumnValues> decode_texts(std::string_view bytes, std::uint32_t codes);
// Row c of the result has the value of code c.
Result<OwnedColumn> decode_dictionary(std::string_view bytes, std::uint32_t codes, ColumnType type,
                                      SharedDictionary* shared);
// Beside `only`, the rows have any values of the type.
Result<OwnedColumn> decode_page(const EncodedPage& page, ColumnType type, OnlyRows only = std::nullopt);
// Only these ascending rows, counted from the page's first.
Result<ColumnValues> decode_rows(const EncodedPage& page, ColumnType type, std::span<const std::uint32_t> rows);

}  // namespace th::rows
