#pragma once

#include <span>

#include "ingest/cells.h"
#include "ingest/read_options.h"
#include "ingest/row_numbers.h"
#include "ingest/totals.h"
#include "rows/schema.h"

namespace th {

// One row of a body. Both lists have an element for each column of the schema.
struct ReadRow {
  std::span<const Value> values;
  std::span<const std::uint8_t> given;  // 1 for a column that the row has, be it with a null. The others are null.
  std::uint64_t line = 0;
  std::optional<RowRun> numbered_after;  // The rows before it, if the reader has numbered it by their content.
  RowRun through;                        // Those and itself, in a table that numbers its rows.
};

// The row and its strings last until it returns.
using RowSink = Fn<void(const ReadRow& row)>;

// Stops at the first bad row, with an error that names its line and column. After an error, rows that the sink already
// took may have been misread.
Result<> read_rows(const Schema& schema, Format format, const ReadOptions& options, std::string_view body,
                   RowSink& sink);

// What a text shows of how it is written, where one line decides how another may be read.
struct Spelling {
  DecimalMarks marks;
  bool saw_escaped_null = false;
  Result<> first_backslash;  // It was read as text, which is refused after all beside a \N.
  std::uint64_t title_lines = 0;
};

// The two formats, from text. The caller judges the spelling.
Result<Spelling> read_csv(const Schema& schema, const ReadOptions& options, std::string_view text, RowSink& sink);
Result<Spelling> read_json(const Schema& schema, const ReadOptions& options, std::string_view text, RowSink& sink);

// All that the reading of one piece of a file can pass to the reading of another.
struct Survey {
  Spelling spelling;
  RowRun run;  // The digest is zero unless the table numbers its rows.
  TotalsWatch totals;
  std::uint64_t sum_of_times = 0;
  std::string from_folders;  // A column that only the path gave, or nothing.

  void append(const Survey& next);
  // Refuses what only the rows together show to be in doubt.
  Result<> verdict() const;
};
Result<Survey> survey_rows(const Schema& schema, Format format, const ReadOptions& options, std::string_view body);
Result<Survey> survey_rows(const Schema& schema, Format format, const ReadOptions& options, std::string_view body,
                           RowSink& sink);

// What stands before the first row of a source.
RowRun start_of_source(const ReadOptions& options);

}  // namespace th
