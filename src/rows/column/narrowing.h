#pragma once

#include "rows/column/packed.h"
#include "rows/column/scan_spec.h"

// For a function that still reads a widened column as an int32.
namespace th::rows {

// The type as which the input gets the column, whichever version of the table that is from. See ScanSpec::widened.
ColumnType type_for(const ScanSpec& input, const Column& column);
inline bool is_narrowed(const Column& column, ColumnType given) {
  return given == ColumnType::int32 && column.type == ColumnType::int64;
}

// As copy_values() and copy_listed(), to integers of four bytes. False if a value needs more.
bool copy_narrowed(const Packed& values, Run run, const std::uint64_t* mask, std::byte* out);
bool copy_narrowed(const Packed& values, std::span<const std::uint32_t> rows, std::byte* out);

// The refusal then.
std::unexpected<Error> too_wide(const Column& column);

}  // namespace th::rows
