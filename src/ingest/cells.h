#pragma once

#include "rows/schema.h"

namespace th {

// Reads one value of the column's type from text that is not null. A string points into `text`. The error's detail is
// the cause alone, without a place.
Result<Value> parse_cell(const Column& column, std::string_view text);

}  // namespace th
