#pragma once

#include "ingest/read_options.h"
#include "rows/schema.h"

namespace th {

// Guesses a table from the start of a file, of which the last row may be cut short unless `whole`. Every value of the
// sample fits its column. The keys are guesses for a person to check.
Result<Schema> propose_schema(Format format, const ReadOptions& options, std::string_view bytes, bool whole);

}  // namespace th
