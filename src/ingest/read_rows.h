#pragma once

#include <span>

#include "rows/schema.h"

namespace th {

// Takes one value for each column of the schema. Strings last until it returns.
using RowSink = Fn<void(std::span<const Value> row, std::uint64_t line)>;

// Both stop at the first bad row, with an error that names its line and column.
Result<> read_csv(const Schema& schema, std::string_view body, RowSink& sink);
// An array of objects, or one object a line. Grows the capacity of `body`.
Result<> read_json(const Schema& schema, Bytes& body, RowSink& sink);

inline std::unexpected<Error> bad_row(std::uint64_t line, std::string_view column, std::string_view cause) {
  return fail(Code::bad_request, "bad_row", "line {}, column {}: {}", line, column, cause);
}

}  // namespace th
