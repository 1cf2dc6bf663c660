#include "ingest/formats/json_rows.h"

#include <algorithm>

#include "ingest/formats/bad_input.h"
#include "ingest/formats/csv_records.h"
#include "ingest/formats/json_records.h"
#include "ingest/formats/schema_json.h"

namespace th {

Result<ReadRow> JsonRows::read(std::span<const JsonField> fields, std::string_view object, std::uint64_t line) {
  std::ranges::fill(row_, Value());
  std::ranges::fill(named_, 0);
  std::size_t position = 0;
  for (const JsonField& field : fields) {
    const auto field_line = [&] { return line + count_line_ends(object.substr(0, field.offset)); };
    const std::optional<std::size_t> index = find(field.name, position++);
    if (!index && !options_.twins_are_unknown && names_.fits_several(field.name))
      return several_columns(field_line(), field.name);
    if (!index && options_.ignore_unknown_columns) continue;
    if (!index) return names_.unknown(field_line(), field.name);
    const Column& column = schema_.columns[*index];
    if (std::exchange(named_[*index], 1) != 0)
      return at_place(field_line(), column.name, bad_value("the row names it twice"));
    Result<Value> value = read_field(column, field, line);
    if (!value) return at_place(field_line(), column.name, std::unexpected(std::move(value).error()));
    row_[*index] = *value;
  }
  for (std::size_t at = 0; at < row_.size(); ++at) {
    const Column& column = schema_.columns[at];
    if (!std::holds_alternative<std::monostate>(row_[at]) || column.nullable) continue;
    if (named_[at] != 0 || is_needed(schema_, column, options_))
      return at_place(line, column.name, bad_value("there is no value, and the column is not nullable"));
  }
  return ReadRow{row_, named_, line};
}

// Rows nearly always repeat the names of the row before, in order.
std::optional<std::size_t> JsonRows::find(std::string_view name, std::size_t position) {
  if (position >= kMaxColumns) return names_.find(name);
  if (position == usual_.size()) usual_.emplace_back(name, names_.find(name));
  if (usual_[position].first != name) usual_[position] = {std::string(name), names_.find(name)};
  return usual_[position].second;
}

Result<Value> JsonRows::read_field(const Column& column, const JsonField& field, std::uint64_t line) {
  using enum JsonField::Kind;
  const bool empty_text = column.type == ColumnType::string && field.text.empty();  // Also under an empty `null=`.
  if (field.kind == null || (field.kind != nested && field.text == options_.null_text && !empty_text)) return Value();
  if (field.kind == string) return cells_.read(column, field.text, line);
  if (field.kind == nested) return bad_value("an object or array cannot be stored as {}", spell_type(column));
  if (column.type == ColumnType::string)
    return bad_value("{} is not a string; put it in quotes", quoted_text(field.text));
  return cells_.read_number(column, field.text);
}

Result<Spelling> read_json(const Schema& schema, const ReadOptions& options, std::string_view text, RowSink& sink) {
  JsonRecords records(text, 1 + options.skipped_lines);
  JsonFields parser;
  JsonRows rows(schema, options);
  while (TH_TRY(records.next())) {
    sink(TH_TRY(rows.read(TH_TRY(parser.parse(records.object(), records.line())), records.object(), records.line())));
    if (options.sink_verdict != nullptr) TH_TRY(*options.sink_verdict);
  }
  return Spelling{rows.marks()};
}

}  // namespace th
