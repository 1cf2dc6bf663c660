#pragma once

#include "ingest/formats/cells.h"

namespace th::follow {

// What the text of a value means, by its type there. A literal is in PostgreSQL's own notation, whatever the options.
enum class PgSpelling : std::uint8_t { literal, text, bits, float4, float8 };

Result<Value> read_value(CellReader& cells, const Column& column, std::string_view text, PgSpelling spelling);

}  // namespace th::follow
