// No input crashes a reader, a row that is accepted reads back the same from JSON, and cutting changes no row or line.

#include "base/check.h"
#include "ingest/formats/cell_text.h"
#include "ingest/formats/test_reading.h"

namespace th {
namespace {

const Schema& schema() {
  static const Schema only = parse_schema(R"json({"columns": [{"name": "k", "type": "int64"},
    {"name": "s", "type": "string", "nullable": true}, {"name": "t", "type": "timestamp", "nullable": true},
    {"name": "d", "type": "decimal(12,3)", "nullable": true}, {"name": "f", "type": "float64", "nullable": true},
    {"name": "b", "type": "bool", "nullable": true}], "partition_by": "k", "primary_key": ["k"]})json")
                                 .value();
  return only;
}

void check_cell(const Column& column, const ReadOptions& options, std::string_view text) {
  const Result<Value> value = CellReader(options).read(column, text);
  if (!value || column.type == ColumnType::string) return;
  std::string json = cell_to_json(column, *value);
  std::erase(json, '"');
  const ReadOptions plain;
  const Result<Value> again = CellReader(plain).read_number(column, json);
  // Only an offset can move a time out of the years of four digits.
  TH_CHECK(again ? *again == *value : column.type == ColumnType::timestamp && json.find('-') != 4);
}

void check_file(Format format, const ReadOptions& options, const std::string& opening, std::string_view rest,
                std::size_t step) {
  const std::string body = opening + std::string(rest);
  const auto rows = reading::whole(schema(), format, options, body);
  const auto cut = reading::in_pieces(schema(), format, options, body, opening.size() + 1, step);
  if (rows && cut) TH_CHECK(*rows == *cut);
  // Whether 1.234 is in doubt depends on the rest of a file, which `load` surveys and this does not.
  if (rows.has_value() != cut.has_value()) TH_CHECK((rows ? cut : rows).error().reason == "ambiguous");
}

void check(std::uint8_t choice, std::string_view text) {
  ReadOptions options{.ignore_unknown_columns = (choice & 1U) != 0};
  if ((choice & 2U) != 0) {
    options = parse_read_options({{"timezone", "+05:30"},
                                  {"epoch", "ms"},
                                  {"date_order", "dmy"},
                                  {"decimal_mark", "comma"},
                                  {"null", "-"},
                                  {"nanoseconds", "truncate"}})
                  .value();
  }
  const std::size_t step = 1 + choice / 4;
  for (const Column& column : schema().columns) check_cell(column, options, text);
  check_file(Format::csv, options, "k,s,t,d,f,b\n", text, step);
  check_file(Format::csv, options, "title\r\ns;k\r", text, step);
  check_file(Format::json, options, "[", text, step);
  check_file(Format::json, options, "{\"k\":1}", text, step);
  for (const Format format : {Format::csv, Format::json}) {
    std::ignore = reading::whole(schema(), format, options, text);
    std::ignore = reading::propose(format, options, text, step, step);
  }
  if (const Result<Schema> parsed = parse_schema(text))
    TH_CHECK(parse_schema(schema_to_json(*parsed)).value() == *parsed);
}

}  // namespace
}  // namespace th

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data,
                                      std::size_t size) {  // NOLINT(readability-identifier-naming)
  if (size > 0) th::check(data[0], {reinterpret_cast<const char*>(data) + 1, size - 1});
  return 0;
}
