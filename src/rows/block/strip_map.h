#pragma once

#include "base/hash.h"
#include "rows/block/block_reader.h"

// The map of a column, and the bytes of it that follow the column in its block (docs/internals/formats/blocks.md). None
// of these sets StripMap::offset.
namespace th::rows {

// As in Extent::sum.
inline std::uint32_t sum_of(std::string_view extent) { return static_cast<std::uint32_t>(checksum(extent)); }

Result<StripMap> map_strips(std::string_view column, std::uint32_t rows, ColumnType type, bool is_order);

void append_map(const StripMap& map, Bytes& out);
// Safe on any bytes.
Result<StripMap> parse_map(std::string_view bytes, std::uint64_t column_bytes, std::uint32_t rows, ColumnType type,
                           bool is_order);

}  // namespace th::rows
