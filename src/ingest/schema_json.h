#pragma once

#include "rows/schema.h"

namespace th {

// Reads and validates a table's definition. Columns get the ids 1, 2, ... in order.
Result<Schema> parse_schema(std::string_view text);
std::string schema_to_json(const Schema& schema);

// As a schema spells it, such as "decimal(12,2)".
std::string spell_type(const Column& column);

}  // namespace th
