#include "ingest/cells.h"

#include <absl/time/time.h>
#include <simdjson.h>

#include <charconv>
#include <cmath>

#include "ingest/schema_json.h"
#include "tallyhost/abi/chunk.h"

namespace th {
namespace {

template <class Number>
bool parse_number(std::string_view text, Number& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end();
}

std::optional<std::int64_t> parse_decimal(const Column& column, std::string_view text) {
  const std::size_t point = std::min(text.find('.'), text.size());
  const std::string_view fraction = text.substr(std::min(point + 1, text.size()));
  if (fraction.size() > column.scale || point == 0 || text == "-") return std::nullopt;
  std::string digits = std::string(text.substr(0, point)).append(fraction).append(column.scale - fraction.size(), '0');
  std::int64_t limit = 1;
  for (int digit = 0; digit < column.precision; ++digit) limit *= 10;
  std::int64_t value = 0;
  if (!parse_number(digits, value) || value >= limit || value <= -limit) return std::nullopt;
  return value;
}

std::optional<Value> parse(const Column& column, std::string_view text) {
  switch (column.type) {
    case ColumnType::int32:
      if (std::int32_t value = 0; parse_number(text, value)) return std::int64_t{value};
      break;
    case ColumnType::int64:
      if (std::int64_t value = 0; parse_number(text, value)) return value;
      break;
    case ColumnType::float64:
      if (double value = 0; parse_number(text, value) && std::isfinite(value)) return value;
      break;
    case ColumnType::boolean:
      if (text == "true" || text == "false") return std::int64_t{text == "true" ? 1 : 0};
      break;
    case ColumnType::string:
      if (text.size() <= abi::kMaxStringBytes && simdjson::validate_utf8(text)) return text;
      break;
    case ColumnType::timestamp:
      if (absl::Time time; absl::ParseTime(absl::RFC3339_full, {text.data(), text.size()}, &time, nullptr)) {
        return absl::ToUnixMicros(time);
      }
      break;
    case ColumnType::decimal:
      return parse_decimal(column, text);
  }
  return std::nullopt;
}

}  // namespace

Result<Value> parse_cell(const Column& column, std::string_view text) {
  if (const auto value = parse(column, text)) return *value;
  return fail(Code::bad_request, "bad_row", "'{}' is not a {}", text.substr(0, 60), spell_type(column));
}

}  // namespace th
