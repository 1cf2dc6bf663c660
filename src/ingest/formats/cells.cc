#include "ingest/formats/cells.h"

#include <absl/strings/ascii.h>
#include <simdjson.h>

#include <algorithm>
#include <utility>

#include "ingest/formats/bad_input.h"
#include "ingest/formats/numbers.h"
#include "ingest/formats/schema_json.h"
#include "ingest/formats/timestamps.h"
#include "tallyhost/abi/chunk.h"

namespace th {
namespace {

// The instants that a date with a year of four digits can spell.
constexpr std::int64_t kYear0Us = -62'167'219'200'000'000;
constexpr std::int64_t kYear10000Us = 253'402'300'800'000'000;
// A number such as 20260324 stays below this in any unit.
constexpr std::int64_t kNear1970Us = 100'000'000'000'000;

std::int64_t power_of_ten(int exponent) {
  std::int64_t power = 1;
  for (int step = 0; step < exponent; ++step) power *= 10;
  return power;
}

Result<Value> read_text(std::string_view text) {
  if (text.size() > abi::kMaxStringBytes) return bad_value("is longer than {} bytes", abi::kMaxStringBytes);
  const bool ascii = std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
  if (!ascii && !simdjson::validate_utf8(text)) return bad_value("is not UTF-8; save the file as UTF-8");
  return text;
}

Result<Value> read_bool(std::string_view text) {
  const std::string lower = absl::AsciiStrToLower({text.data(), std::min<std::size_t>(text.size(), 6)});
  for (const std::string_view yes : {"true", "t", "yes", "y", "1"}) {
    if (lower == yes) return std::int64_t{1};
  }
  for (const std::string_view no : {"false", "f", "no", "n", "0"}) {
    if (lower == no) return std::int64_t{0};
  }
  return bad_value("is not true or false");
}

Result<Value> in_range(const Column& column, std::int64_t value) {
  const std::int64_t limit = power_of_ten(column.precision);
  if ((column.type == ColumnType::int32 && !std::in_range<std::int32_t>(value)) ||
      (column.type == ColumnType::decimal && (value >= limit || value <= -limit))) {
    return bad_value("is out of range for {}", spell_type(column));
  }
  return value;
}

// Digits with at most a sign and a point, which no date is.
bool is_count(std::string_view text) {
  if (text.starts_with('-')) text.remove_prefix(1);
  return std::ranges::all_of(text, [](char c) { return c == '.' || (c >= '0' && c <= '9'); }) && !text.empty() &&
         text.find('.') == text.rfind('.');
}

Result<Value> read_time(std::string_view text, const ReadOptions& options) {
  if (!is_count(text)) {
    const std::int64_t time_us = TH_TRY(parse_timestamp(text, options));
    if (!options.any_year_or_digits && (time_us < kYear0Us || time_us >= kYear10000Us))
      return bad_value("is not in the years 0 to 9999 in UTC");
    return time_us;
  }
  if (!options.epoch_exponent) {
    // Such as 46027, a spreadsheet's count of days, or 20260324. Advising `epoch` would have them misread.
    constexpr std::size_t kLongestDayNumber = 8;
    if (std::min(text.find('.'), text.size()) <= kLongestDayNumber) {
      return bad_value(
          "is a number, not a date; write it like 2026-01-31, or in a spreadsheet format the column as a date");
    }
    return ambiguous("is a number, not a date; if it counts from 1970, set epoch=s, epoch=ms, epoch=us or epoch=ns");
  }
  const Numeral numeral = TH_TRY(parse_numeral(text, '.'));
  const Result<std::int64_t> time_us = to_scaled(numeral, *options.epoch_exponent, /*round_down=*/true);
  if (!time_us || *time_us < kYear0Us || *time_us >= kYear10000Us) {
    return bad_value(
        "is out of range, as it is not in the years 0 to 9999; if it counts a finer unit, set epoch=ms, epoch=us or "
        "epoch=ns");
  }
  if (*time_us != 0 && std::abs(*time_us) < kNear1970Us && !options.keep_near_1970) {
    return ambiguous(
        "would be within three years of 1970, as a day's number or a count of a coarser unit is; write all times in "
        "one unit, or if it is meant, set near_1970=keep");
  }
  if (!options.truncate_nanoseconds && !to_scaled(numeral, *options.epoch_exponent)) {
    return bad_value("is finer than a microsecond; set nanoseconds=truncate to drop the rest");
  }
  return *time_us;
}

// A fraction is rounded to the nearest double, as everywhere. A whole number may be an id, whose digits all count.
Result<Value> read_double(const Numeral& numeral, const ReadOptions& options) {
  constexpr double kLastExactInteger = 0x1p53;
  const double value = TH_TRY(to_double(numeral));
  if (std::abs(value) >= kLastExactInteger && !numeral.scientific && !options.any_year_or_digits &&
      !survives_double(numeral))
    return bad_value("has more digits than a float64 holds");
  return value;
}

std::unexpected<Error> point_in_doubt() {
  return ambiguous(
      "could have a decimal point or a point between thousands; set decimal_mark=point or decimal_mark=comma");
}

std::unexpected<Error> about(std::string_view text, Error error) {
  error.detail = fmt::format("{} {}", quoted_text(text), error.detail);
  return std::unexpected(std::move(error));
}

}  // namespace

bool can_hold(const Column& column, const Value& value) {
  const auto integer = [&column](std::int64_t number) {
    if (column.type == ColumnType::timestamp) return number >= kYear0Us && number < kYear10000Us;
    return column.type != ColumnType::decimal || in_range(column, number).has_value();
  };
  return std::visit(
      Overloaded{[](std::monostate) { return true; }, integer, [](double number) { return std::isfinite(number); },
                 [](std::string_view text) { return read_text(text).has_value(); }},
      value);
}

Result<Value> CellReader::read(const Column& column, std::string_view text, std::uint64_t line) {
  Result<Value> value = convert(column, text, options_.decimal_mark, line, /*literal=*/false);
  if (!value) return about(text, std::move(value).error());
  return value;
}

Result<Value> CellReader::read_number(const Column& column, std::string_view text) {
  Result<Value> value = convert(column, text, '.', 0, /*literal=*/true);
  if (!value) return about(text, std::move(value).error());
  return value;
}

Result<Value> CellReader::convert(const Column& column, std::string_view text, char decimal_mark, std::uint64_t line,
                                  bool literal) {
  if (column.type == ColumnType::string) return read_text(text);
  text = trimmed(text);
  if (column.type == ColumnType::timestamp) return read_time(text, options_);
  if (column.type == ColumnType::boolean) return read_bool(text);
  if (const auto plain = plain_integer(column, text)) return *plain;
  return convert_number(column, text, decimal_mark, line, literal);
}

Result<Value> CellReader::convert_number(const Column& column, std::string_view text, char decimal_mark,
                                         std::uint64_t line, bool literal) {
  Numeral numeral = TH_TRY(parse_numeral(text, decimal_mark));
  if (literal) numeral.rounded = false;  // No spreadsheet writes JSON.
  marks_.saw_point = marks_.saw_point || numeral.decimal_mark == '.';
  marks_.saw_comma = marks_.saw_comma || numeral.decimal_mark == ',';
  if (numeral.doubtful && !takes_doubtful_numbers(column)) return point_in_doubt();
  if (numeral.doubtful && marks_.first_doubt)
    marks_.first_doubt = at_place(line, column.name, about(text, point_in_doubt().error()));
  if (column.type == ColumnType::float64) return read_double(numeral, options_);
  return in_range(column, TH_TRY(to_scaled(numeral, column.scale)));
}

void DecimalMarks::append(const DecimalMarks& next) {
  saw_point = saw_point || next.saw_point;
  saw_comma = saw_comma || next.saw_comma;
  expect_commas = next.expect_commas;
  if (first_doubt) first_doubt = next.first_doubt;
}

}  // namespace th
