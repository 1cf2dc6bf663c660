#pragma once

// How one column of a block is stored (docs/formats/blocks.md).

#include "rows/column.h"

namespace th::rows {

void encode_column(const ColumnValues& column, ColumnType type, Bytes& out);
// Safe on any bytes. The result keeps what it needs of them.
Result<ColumnValues> decode_column(std::string_view bytes, std::uint32_t rows, ColumnType type,
                                   OnlyRows only = std::nullopt);

// The same, for a column of keys without nulls. It keeps the stored dictionary, which spares hashing every row.
Result<CodedTokens> decode_tokens(std::string_view bytes, std::uint32_t rows, ColumnType type);

}  // namespace th::rows
