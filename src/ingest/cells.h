#pragma once

#include "ingest/read_options.h"
#include "rows/schema.h"

namespace th {

// Turns the text of one body's cells into values, and keeps what they show of its decimal mark.
class CellReader {
 public:
  // The options outlive the reader.
  explicit CellReader(const ReadOptions& options) : options_(options) {}

  // `text` is not null. A string points into it. An error's detail quotes the text and has no place.
  Result<Value> read(const Column& column, std::string_view text, std::uint64_t line = 0);
  // The same for a JSON number, whose point is always the decimal one.
  Result<Value> read_number(const Column& column, std::string_view text);

  // 1.234 was read with a decimal point. That is refused after all if another number had a decimal comma, or if
  // `expect_commas` and none had a certain decimal point.
  Result<> finish(bool expect_commas) const;

 private:
  Result<Value> convert(const Column& column, std::string_view text, char decimal_mark, std::uint64_t line);
  Result<Value> convert_number(const Column& column, std::string_view text, char decimal_mark, std::uint64_t line);

  const ReadOptions& options_;
  bool saw_point_ = false;
  bool saw_comma_ = false;
  Result<> first_doubt_;
};

// As JSON that reads back as the same value.
std::string cell_to_json(const Column& column, const Value& value);

}  // namespace th
