#pragma once

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "ingest/formats/read_options.h"

namespace th {

struct CsvField {
  std::string_view text;
  bool quoted = false;
  bool spaced = false;  // A space stands before its opening quote.
};

// Splits delimited text into records, by RFC 4180 but for these: LF and CR also end lines, spaces may surround a quoted
// field, and a quote inside an unquoted field is text.
class CsvRecords {
 public:
  CsvRecords(std::string_view text, char delimiter, Quotes quotes, std::uint64_t first_line = 1)
      : text_(text), delimiter_(delimiter), quotes_(quotes), next_line_(first_line) {}

  // False at the end. A quote that never closes is an error with the reason "unfinished".
  Result<bool> next();

  // Of the last record. Fields last until the next one is read.
  std::span<const CsvField> fields() const { return fields_; }
  bool blank() const;  // No field has text or quotes.
  bool empty() const;  // No field has text.
  std::uint64_t line() const { return line_; }
  bool spans_lines() const { return spans_lines_; }

  // Where the next record starts.
  std::size_t offset() const { return at_; }
  std::uint64_t next_line() const { return next_line_; }

 private:
  Result<> read_fields();
  bool swallows_rows(std::string_view record) const;
  void mark_ends(std::size_t from);
  void read_plain();
  Result<> read_quoted(std::size_t quote);
  std::size_t after_spaces(std::size_t at) const;
  bool ends_field(char c) const { return c == delimiter_ || c == '\n' || c == '\r'; }

  std::string_view text_;
  char delimiter_;
  Quotes quotes_;
  std::size_t at_ = 0;
  // A bit for each of the 64 bytes before `marked_end_`, set if it would end an unquoted field, as the text's end does.
  std::uint64_t ends_ = 0;
  std::size_t marked_end_ = 0;
  std::uint64_t line_ = 0;
  std::uint64_t next_line_;
  bool spans_lines_ = false;
  std::vector<CsvField> fields_;
  std::deque<std::string> unescaped_;
};

// As databases export a null.
inline bool usually_means_null(std::string_view text) { return text == "NULL" || text == "null" || text == "\\N"; }

std::unexpected<Error> swallowed_rows(std::uint64_t first_line, std::uint64_t last_line);

// CRLF counts once.
std::uint64_t count_line_ends(std::string_view text);

}  // namespace th
