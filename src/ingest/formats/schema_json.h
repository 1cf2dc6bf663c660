#pragma once

#include "rows/column/schema.h"

namespace th {

// Reads and validates a table's definition. Columns get the ids 1, 2, ... in order.
Result<Schema> parse_schema(std::string_view text);
std::string schema_to_json(const Schema& schema);

// As a schema spells it, such as "decimal(12,2)".
std::string spell_type(const Column& column);
// The reverse. It does not check the digits of a decimal.
Result<Column> parse_type(const std::string& spelled);

}  // namespace th
