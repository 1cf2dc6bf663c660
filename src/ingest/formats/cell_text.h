#pragma once

#include "rows/column/schema.h"

// Values as text that reads back as the same value.
namespace th {

void append_decimal(std::string& out, __int128_t unscaled, std::size_t scale);
void append_json(std::string& out, const Column& column, const Value& value);
std::string cell_to_json(const Column& column, const Value& value);

// A spreadsheet runs text that starts with = + - or @ as a formula, even in quotes. `guarded` puts an apostrophe before
// such text, and before any that starts with one, so that the option `apostrophes=strip` undoes it.
enum class CsvText : std::uint8_t { guarded, verbatim };
bool needs_guard(std::string_view text);
// Text is always in quotes, and a null is nothing.
void append_csv(std::string& out, const Column& column, const Value& value, CsvText text);

}  // namespace th
