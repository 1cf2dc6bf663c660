#pragma once

#include <span>

#include "ingest/formats/cells.h"
#include "ingest/formats/read_options.h"
#include "ingest/formats/row_numbers.h"
#include "ingest/formats/totals.h"
#include "rows/column/schema.h"

namespace th {

// One row of a body. The lists have an element for each column of the schema.
struct ReadRow {
  std::span<const Value> values;
  std::span<const std::uint8_t> given;  // 1 for a column that the row has, be it with a null. The others are null.
  std::uint64_t line = 0;
  std::uint64_t position = 0;      // In its source, from 1.
  bool numbered = false;           // The reader has filled in its `_row`, its `_digest` or both.
  std::span<const Value> as_read;  // Without those.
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
  std::uint64_t rows = 0;
  bool numbered = false;       // As some row is.
  bool half_numbered = false;  // Some row has brought one of its two numbers, or both.
  TotalsWatch totals;
  std::uint64_t sum_of_times = 0;
  std::string from_folders;  // A column that only the path gave, or nothing.

  void append(const Survey& next);
  // Refuses what only the rows together show to be in doubt.
  Result<> verdict() const;

  // What later rows must be judged by, without any value of these. It is stored, so its bits are fixed for ever.
  std::uint32_t evidence() const;
  // Stands for such rows. With later ones appended, it refuses at least what the survey of all would.
  static Survey from_evidence(std::uint32_t evidence);
};
Result<Survey> survey_rows(const Schema& schema, Format format, const ReadOptions& options, std::string_view body);
Result<Survey> survey_rows(const Schema& schema, Format format, const ReadOptions& options, std::string_view body,
                           RowSink& sink);

// The schema that the rows of a deletion must fit.
Schema with_optional_values(Schema schema);

}  // namespace th
