#pragma once

// How one column of a block is stored (docs/formats/blocks.md).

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

// Some bytes of a column.
struct Extent {
  Run bytes;
  std::int64_t base = 0;  // As in Frames.
  std::uint64_t sum = 0;  // For the caller to fill in.

  std::string_view in(std::string_view column) const { return column.substr(bytes.begin, bytes.size()); }
};

// Where the pages of a column lie. A page is some whole frames of rows, and can be decoded without the others.
struct ColumnMap {
  std::uint32_t page_rows = 0;
  std::uint32_t codes = 0;  // Of its dictionary; 0 if it has none.
  Extent dictionary;
  std::vector<Extent> nulls;  // Empty if it has none.
  std::vector<Extent> values;
};

// One page, or several that follow each other.
struct EncodedPage {
  std::uint32_t rows = 0;
  Frames values;
  Frames nulls;
  std::uint32_t codes = 0;
  std::shared_ptr<const OwnedColumn> dictionary;
};

// These are safe on any bytes too. `page_rows` is a multiple of kFrameRows, or all rows.
Result<ColumnMap> map_column(std::string_view bytes, std::uint32_t rows, ColumnType type, std::uint32_t page_rows);
// Row c of the result has the value of code c.
Result<OwnedColumn> decode_dictionary(std::string_view bytes, std::uint32_t codes, ColumnType type,
                                      SharedDictionary* shared);
Result<OwnedColumn> decode_page(const EncodedPage& page, ColumnType type);
// Only these ascending rows, counted from the page's first.
Result<ColumnValues> decode_rows(const EncodedPage& page, ColumnType type, std::span<const std::uint32_t> rows);

}  // namespace th::rows
