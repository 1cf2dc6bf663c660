#include <csv.h>

#include <algorithm>

#include "ingest/cells.h"
#include "ingest/read_rows.h"

namespace th {
namespace {

struct CsvRows {
  const Schema& schema;
  RowSink& sink;
  std::vector<std::size_t> columns;
  std::vector<Value> row = std::vector<Value>(schema.columns.size());
  std::vector<std::string> texts = std::vector<std::string>(schema.columns.size());
  bool in_header = true;
  std::size_t field = 0;
  std::uint64_t line = 1;
  Result<> status;

  Result<> on_field(const char* data, std::size_t size) {
    const std::string_view text(data, size);
    if (in_header) {
      ++field;
      const Column* column = schema.find(text);
      if (column == nullptr) return bad_row(line, text.substr(0, 60), "the table has no such column");
      const auto index = static_cast<std::size_t>(column - schema.columns.data());
      if (std::ranges::count(columns, index) != 0) return bad_row(line, text, "named twice");
      columns.push_back(index);
      return {};
    }
    if (field == columns.size()) return bad_row(line, std::to_string(field + 1), "more fields than the header has");
    const std::size_t index = columns[field++];
    const Column& column = schema.columns[index];
    row[index] = {};
    if (data == nullptr && (column.nullable || column.type != ColumnType::string)) return {};
    auto value = parse_cell(column, texts[index].assign(text));
    if (!value) return bad_row(line, column.name, value.error().detail);
    row[index] = *value;
    line += static_cast<std::uint64_t>(std::ranges::count(text, '\n'));
    return {};
  }

  Result<> on_end() {
    const std::size_t fields = std::exchange(field, 0);
    if (fields == 0 || std::exchange(in_header, false)) return {};
    if (fields < columns.size()) return bad_row(line, schema.columns[columns[fields]].name, "the row ends early");
    for (std::size_t at = 0; at < row.size(); ++at) {
      if (row[at].index() == 0 && !schema.columns[at].nullable)
        return bad_row(line, schema.columns[at].name, "no value");
    }
    sink(row, line);
    return {};
  }
};

}  // namespace

Result<> read_csv(const Schema& schema, std::string_view body, RowSink& sink) {
  CsvRows rows{schema, sink};
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL | CSV_EMPTY_IS_NULL);
  csv_set_space_func(&parser, [](unsigned char) { return 0; });
  const auto on_field = [](void* data, std::size_t size, void* state) {
    auto& self = *static_cast<CsvRows*>(state);
    if (self.status) self.status = self.on_field(static_cast<const char*>(data), size);
  };
  const auto on_end = [](int ending, void* state) {
    auto& self = *static_cast<CsvRows*>(state);
    if (self.status) self.status = self.on_end();
    if (ending == '\n') ++self.line;
  };
  const bool whole = csv_parse(&parser, body.data(), body.size(), on_field, on_end, &rows) == body.size() &&
                     csv_fini(&parser, on_field, on_end, &rows) == 0;
  csv_free(&parser);
  if (rows.status && !whole) return bad_row(rows.line, std::to_string(rows.field + 1), "a quote is out of place");
  return rows.status;
}

}  // namespace th
