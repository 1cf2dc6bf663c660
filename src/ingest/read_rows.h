#pragma once

#include <span>

#include "ingest/cells.h"
#include "ingest/read_options.h"
#include "ingest/row_numbers.h"
#include "rows/schema.h"

namespace th {

// One row of a body. Both lists have an element for each column of the schema.
struct ReadRow {
  std::span<const Value> values;
  std::span<const std::uint8_t> given;  // 1 for a column that the row has, be it with a null. The others are null.
  std::uint64_t line = 0;
};

// The row and its strings last until it returns.
using RowSink = Fn<void(const ReadRow& row)>;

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
