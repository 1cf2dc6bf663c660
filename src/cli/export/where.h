#pragma once

#include "ingest/formats/read_options.h"
#include "ingest/read/condition.h"

namespace th::exports {

// Reads what follows WHERE in SQL: comparisons of a column with a constant, IN, BETWEEN and IS NULL, joined by AND, OR
// and NOT. Anything else is Code::bad_request. A constant is read like a cell of its column, under the options.
Result<Condition> parse_where(const std::string& text, const Schema& schema, const ReadOptions& options);

}  // namespace th::exports
