#pragma once

#include <span>

#include "ingest/cells.h"
#include "ingest/read_options.h"
#include "ingest/row_numbers.h"
#include "rows/schema.h"

namespace th {

// Takes one value for each column of the schema. Strings last until it returns.
using RowSink = Fn<void(std::span<const Value> row, std::uint64_t line)>;

// Stops at the first bad row, with an error that names its line and column. After an error, rows that the sink already
// took may have been misread.
Result<> read_rows(const Schema& schema, Format format, const ReadOptions& options, std::string_view body,
                   RowSink& sink);

// The two formats, from text. The caller judges the decimal marks.
Result<DecimalMarks> read_csv(const Schema& schema, const ReadOptions& options, std::string_view text, RowSink& sink);
Result<DecimalMarks> read_json(const Schema& schema, const ReadOptions& options, std::string_view text, RowSink& sink);

// All that the reading of one piece of a file can pass to the reading of another.
struct Survey {
  DecimalMarks marks;
  RowRun run;  // Empty unless the table numbers its rows.
};
Result<Survey> survey_rows(const Schema& schema, Format format, const ReadOptions& options, std::string_view body);

}  // namespace th
