#include <simdjson.h>

#include <algorithm>

#include "ingest/cells.h"
#include "ingest/read_rows.h"

namespace th {
namespace {

namespace json = simdjson::ondemand;

void read_object(json::object object, const Schema& schema, std::uint64_t line, std::vector<Value>& row,
                 Result<>& status) {
  std::ranges::fill(row, Value());
  for (json::field field : object) {
    const std::string_view name = field.unescaped_key();
    const Column* column = schema.find(name);
    if (column == nullptr) {
      status = bad_row(line, name.substr(0, 60), "the table has no such column");
      return;
    }
    json::value value = field.value();
    std::string_view text = value.raw_json_token();
    text = text.substr(0, text.find_first_of(" \t\r\n"));
    if (text == "null") continue;
    if (value.type() == json::json_type::string) text = value.get_string();
    auto cell = parse_cell(*column, text);
    if (!cell) {
      status = bad_row(line, name, cell.error().detail);
      return;
    }
    row[static_cast<std::size_t>(column - schema.columns.data())] = *cell;
  }
  for (std::size_t at = 0; at < row.size(); ++at) {
    if (row[at].index() == 0 && !schema.columns[at].nullable)
      status = bad_row(line, schema.columns[at].name, "no value");
  }
}

}  // namespace

Result<> read_json(const Schema& schema, Bytes& body, RowSink& sink) {
  body.reserve(body.size() + simdjson::SIMDJSON_PADDING);
  json::parser parser;
  std::vector<Value> row(schema.columns.size());
  Result<> status;
  std::uint64_t line = 1;
  const char* counted = body.data();
  const auto take = [&](json::object object, const char* start) {
    line += static_cast<std::uint64_t>(std::count(std::exchange(counted, start), start, '\n'));
    read_object(object, schema, line, row, status);
    if (status) sink(row, line);
  };
  try {
    for (std::size_t at = 0; status && (at = body.find_first_not_of(" \t\r\n", at)) != Bytes::npos;) {
      const std::size_t end = body[at] == '[' ? body.size() : std::min(body.find('\n', at), body.size());
      json::document document = parser.iterate(&body[at], end - at, body.capacity() - at);
      if (body[at] == '[') {
        for (json::value element : document.get_array()) {
          const char* start = element.raw_json_token().data();
          take(element.get_object(), start);
          if (!status) return status;
        }
      } else {
        take(document.get_object(), &body[at]);
      }
      if (status && document.current_location().error() == simdjson::SUCCESS)
        return bad_row(line, "1", "text follows the JSON");
      at = end;
    }
  } catch (const simdjson::simdjson_error& error) {
    return bad_row(line, "1", error.what());
  }
  return status;
}

}  // namespace th
