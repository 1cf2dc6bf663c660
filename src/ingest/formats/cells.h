#pragma once

#include <charconv>
#include <utility>

#include "ingest/formats/read_options.h"
#include "rows/column/schema.h"

namespace th {

// What the numbers of a file, or of a part of it, show of its decimal mark.
struct DecimalMarks {
  bool saw_point = false;
  bool saw_comma = false;
  bool expect_commas = false;
  Result<> first_doubt;  // A number like 1.234, which was read with a decimal point.

  void append(const DecimalMarks& next);
  // That reading is refused after all if another number had a decimal comma, or if commas are expected and no number
  // had a certain decimal point.
  Result<> verdict() const { return saw_comma || (expect_commas && !saw_point) ? first_doubt : Result<>(); }
};

// Whether the column can hold both readings of 1.234, so that other rows decide. Other columns refuse it at once.
inline bool takes_doubtful_numbers(const Column& column) {
  return column.type == ColumnType::float64 || column.scale >= 3;
}

// The value of digits with at most a minus sign, if the column is of integers and can hold it.
inline std::optional<std::int64_t> plain_integer(const Column& column, std::string_view text) {
  if (column.type != ColumnType::int64 && column.type != ColumnType::int32) return std::nullopt;
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  const bool fits = column.type == ColumnType::int64 || std::in_range<std::int32_t>(value);
  return error == std::errc() && end == text.end() && fits ? std::optional(value) : std::nullopt;
}

// Whether some text could have been read as this value, which is null or of the column's kind.
bool can_hold(const Column& column, const Value& value);

// Turns the text of one body's cells into values, and keeps what they show of its decimal mark.
class CellReader {
 public:
  // The options outlive the reader.
  explicit CellReader(const ReadOptions& options) : options_(options) {}

  // `text` is not null. A string points into it. An error's detail quotes the text and has no place.
  Result<Value> read(const Column& column, std::string_view text, std::uint64_t line = 0);
  // The same for a JSON number, whose point is always the decimal one.
  Result<Value> read_number(const Column& column, std::string_view text);

  const DecimalMarks& marks() const { return marks_; }

 private:
  // `literal` is for a JSON number.
  Result<Value> convert(const Column& column, std::string_view text, char decimal_mark, std::uint64_t line,
                        bool literal);
  Result<Value> convert_number(const Column& column, std::string_view text, char decimal_mark, std::uint64_t line,
                               bool literal);

  const ReadOptions& options_;
  DecimalMarks marks_;
};

}  // namespace th
