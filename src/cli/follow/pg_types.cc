#include "cli/follow/pg_types.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <cfloat>
#include <cmath>

#include "cli/follow/pg_table.h"
#include "ingest/formats/bad_input.h"

namespace th::follow {

Result<PgTypes> PgTypes::read(PgConnection& connection, std::uint32_t table, const Schema& schema) {
  using enum PgSpelling;
  PgTypes types;
  // A domain has the category and the output function of its base.
  for (const auto& row : TH_TRY(connection.run("SELECT oid, typcategory, typlen FROM pg_type WHERE typcategory IN "
                                               "('S', 'E', 'V') OR typoutput::text IN ('float4out', 'float8out')"))) {
    const PgSpelling of_number = row.at(2) == "4" ? float4 : float8;
    types.by_id[parse_id(row.at(0))] = row.at(1) == "N" ? of_number : row.at(1) == "V" ? bits : text;
  }
  const auto theirs =
      TH_TRY(connection.run("SELECT attname, atttypid, attnum FROM pg_attribute WHERE attrelid = {} AND attnum > 0 AND "
                            "NOT attisdropped ORDER BY attnum",
                            table));
  const auto places = match_columns(schema, theirs, [](const auto& row) -> const std::string& { return row.at(0); });
  std::vector<std::string> key;
  for (std::size_t at = 0; at < places.size(); ++at)
    if (const auto place = places[at]; place && contains(schema.primary_key, schema.columns[at].id))
      key.push_back(theirs[*place].at(2));
  // Only the oldest counts, or a new index would make stored keys unreadable.
  const auto unique = TH_TRY(connection.run(
      "SELECT unnest(numbers) FROM (SELECT numbers FROM pg_index LEFT JOIN pg_constraint c ON conindid = indexrelid "
      "AND "
      "contype IN ('p', 'u'), LATERAL (SELECT (indkey::int2[])[0:indnkeyatts - 1]) k(numbers) WHERE indrelid = {} AND "
      "indisunique AND indisvalid AND indimmediate AND indpred IS NULL AND numbers <@ ARRAY[{}]::int2[] ORDER BY "
      "coalesce(c.oid, indexrelid) LIMIT 1) oldest",
      table, fmt::to_string(fmt::join(key, ","))));
  for (const auto place : places) {
    types.by_column.push_back(place ? types.spelling_of(parse_id(theirs[*place].at(1))) : literal);
    const std::string number = place ? theirs[*place].at(2) : "";
    types.tells_rows_apart.push_back(std::ranges::any_of(unique, [&](const auto& row) { return row.at(0) == number; }));
  }
  return types;
}

PgSpelling PgTypes::spelling_of(std::uint32_t type) const {
  return by_id.contains(type) ? by_id.at(type) : PgSpelling::literal;
}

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
