#include "cli/follow/pg_types.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <cfloat>
#include <cmath>

#include "ingest/formats/bad_input.h"

namespace th::follow {

Result<Value> read_value(CellReader& cells, const Column& column, std::string_view text, PgSpelling spelling) {
  if (spelling == PgSpelling::text) return cells.read(column, text);
  if (spelling == PgSpelling::bits && text.size() > 1 && column.type != ColumnType::string)
    return bad_value("{} is a string of bits, which only a column of strings can hold", quoted_text(text));
  double number = 0;
  const bool is_float =
      spelling == PgSpelling::float4 || (spelling == PgSpelling::float8 && column.type != ColumnType::float64);
  if (!is_float || column.type == ColumnType::string || !text.contains("e+") ||
      !absl::SimpleAtod(std::string(text), &number) || !std::isfinite(number) || std::abs(number) > 0x1p63)
    return cells.read_number(column, text);
  // A float gives back so few digits just as they were written.
  const auto digits = std::ranges::count_if(text.substr(0, text.find('e')), absl::ascii_isdigit);
  if (digits <= (spelling == PgSpelling::float4 ? FLT_DIG : DBL_DIG)) {
    if (Result<Value> value = cells.read_number(column, text)) return value;
  } else if (spelling == PgSpelling::float4) {
    number = std::strtof(std::string(text).c_str(), nullptr);
  }
  // The text has only the digits that tell the float from the next. A binary fraction has as many decimals as bits.
  if (const double shifted = std::ldexp(number, column.scale); shifted == std::trunc(shifted))
    return cells.read_number(column, fmt::format("{:.{}f}", number, int{column.scale}));
  return cells.read_number(column, text);
}

}  // namespace th::follow
