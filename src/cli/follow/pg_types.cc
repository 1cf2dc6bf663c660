#include "cli/follow/pg_types.h"

#include <absl/strings/numbers.h>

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
      TH_TRY(connection.run("SELECT attname, atttypid FROM pg_attribute WHERE attrelid = {} AND attnum > 0 AND NOT "
                            "attisdropped ORDER BY attnum",
                            table));
  for (const auto place :
       match_columns(schema, theirs, [](const auto& row) -> const std::string& { return row.at(0); }))
    types.by_column.push_back(place ? types.spelling_of(parse_id(theirs[*place].at(1))) : literal);
  return types;
}

PgSpelling PgTypes::spelling_of(std::uint32_t type) const {
  return by_id.contains(type) ? by_id.at(type) : PgSpelling::literal;
}

Result<Value> read_value(CellReader& cells, const Column& column, std::string_view text, PgSpelling spelling) {
  if (spelling == PgSpelling::text) return cells.read(column, text);
  if (spelling == PgSpelling::bits && text.size() > 1 && column.type != ColumnType::string)
    return bad_value("{} is a string of bits, which only a column of strings can hold", quoted_text(text));
  // A large float comes with an exponent, which in a file would show that digits have been lost.
  const bool is_float = spelling == PgSpelling::float4 || spelling == PgSpelling::float8;
  double number = 0;
  if (!is_float || column.type == ColumnType::string || column.type == ColumnType::float64 || !text.contains("e+") ||
      !absl::SimpleAtod(std::string(text), &number))
    return cells.read_number(column, text);
  if (Result<Value> value = cells.read_number(column, text)) return value;
  return cells.read_number(column,
                           fmt::format("{:.3f}", spelling == PgSpelling::float4 ? static_cast<float>(number) : number));
}

}  // namespace th::follow
