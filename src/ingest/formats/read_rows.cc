#include "ingest/formats/read_rows.h"

#include "base/contains.h"
#include "ingest/formats/bad_input.h"
#include "ingest/formats/encoding.h"
#include "ingest/formats/folder_columns.h"
#include "ingest/formats/old_numbers.h"

namespace th {
namespace {

// The bits of Survey::evidence().
constexpr std::uint32_t kPoint = 1;
constexpr std::uint32_t kComma = 2;
constexpr std::uint32_t kDoubtfulNumber = 4;
constexpr std::uint32_t kEscapedNull = 8;
constexpr std::uint32_t kBackslash = 16;
constexpr std::uint32_t kEmptyFirstColumn = 32;

// Fills in the numbers that a row lacks. `values` holds the row then.
void number_row(ReadRow& row, NumberingColumns numbering, std::int64_t digest, std::vector<Value>& values) {
  values.assign(row.values.begin(), row.values.end());
  row.numbered = values[numbering.row] == Value() || values[numbering.digest] == Value();
  if (values[numbering.row] == Value()) values[numbering.row] = static_cast<std::int64_t>(row.position);
  if (values[numbering.digest] == Value()) values[numbering.digest] = digest;
  row.values = values;
}

std::uint64_t sum_of_times(const Schema& schema, std::span<const Value> row) {
  std::uint64_t sum = 0;
  for (std::size_t at = 0; at < row.size(); ++at) {
    if (schema.columns[at].type == ColumnType::timestamp && row[at] != Value())
      sum += static_cast<std::uint64_t>(std::get<std::int64_t>(row[at]));
  }
  return sum;
}

Result<Survey> read_body(const Schema& schema, Format format, const ReadOptions& options, std::string_view body,
                         RowSink& sink) {
  const std::string_view text = TH_TRY(text_of(body));
  // Rows that were numbered anew would match no stored row, so an update must bring its numbers.
  const std::optional<NumberingColumns> numbering = options.partial_rows ? std::nullopt : numbering_columns(schema);
  FolderColumns folders = TH_TRY(FolderColumns::open(schema, options));
  const bool watch_totals = format == Format::csv && !options.keep_totals && !options.piece;
  Survey survey;
  OldRun old = OldRun::start(options.source);
  Result<> filled;
  std::vector<Value> numbered;
  RowSink complete = [&](const ReadRow& read) {
    Result<ReadRow> row = folders.fill(read);
    if (!row && filled) filled = std::unexpected(row.error());
    if (!filled) return;
    if (watch_totals) survey.totals.see(schema, row->values, row->line);
    if (options.timezone) survey.sum_of_times += sum_of_times(schema, row->values);
    row->position = (options.place ? options.place->after : 0) + ++survey.rows;
    row->as_read = row->values;
    if (numbering && options.old_columns > 0) {
      old.append(schema, row->values.first(options.old_columns));
      number_row(*row, *numbering, static_cast<std::int64_t>(old.digest), numbered);
    } else if (numbering) {
      number_row(*row, *numbering, digest_of(options.source_id, row->position), numbered);
    }
    survey.numbered = survey.numbered || row->numbered;
    if (numbering && (row->as_read[numbering->row] != Value() || row->as_read[numbering->digest] != Value()))
      survey.half_numbered = true;
    sink(*row);
  };
  const Schema in_text = folders.relax(numbering ? as_in_files(schema) : schema);
  survey.spelling = TH_TRY((format == Format::csv ? read_csv : read_json)(in_text, options, text, complete));
  TH_TRY(filled);
  survey.from_folders = folders.filled();
  return survey;
}

// A line such as "","" is a row only in a table that can hold it, which its key alone does not show.
bool is_blank_line(const Schema& schema, const ReadRow& row) {
  bool lacks_value = false;
  for (std::size_t at = 0; at < schema.columns.size(); ++at) {
    if (row.given[at] == 0) continue;
    if (row.values[at] != Value() && row.values[at] != Value(std::string_view())) return false;
    // A load reads an empty field as the empty text, if the column needs a value.
    const Column& column = schema.columns[at];
    lacks_value = lacks_value || (!column.nullable && column.type != ColumnType::string);
  }
  return lacks_value;
}

Result<Survey> read_keys(const Schema& schema, Format format, ReadOptions options, std::string_view body,
                         RowSink& sink) {
  // Only the keys count here, which have a value either way.
  if (!options.null_text) options.null_text = "";
  RowSink unless_blank = [&](const ReadRow& row) {
    if (format != Format::csv || !is_blank_line(schema, row)) sink(row);
  };
  return read_body(with_optional_values(schema), format, options, body, unless_blank);
}

// Rows that bring no numbers get those that their load gave them only if they are read as it read them.
Result<Survey> read_deletion(const Schema& schema, Format format, const ReadOptions& options, std::string_view body,
                             RowSink& sink) {
  const bool numbers_rows = numbering_columns(schema).has_value();
  bool needs_numbers = false;
  bool any_row = false;
  RowSink look = [&](const ReadRow& row) {
    any_row = true;
    needs_numbers = needs_numbers || row.numbered;
    if (!numbers_rows) sink(row);
  };
  Result<Survey> keys = read_keys(schema, format, options, body, look);
  // A title can pass for a row of keys, though the file's load could tell that it is no whole row.
  RowSink discard = [](const ReadRow& /*row*/) {};
  if (keys ? needs_numbers : !any_row && read_body(schema, format, options, body, discard))
    return read_body(schema, format, options, body, sink);
  if (keys && numbers_rows) keys = read_keys(schema, format, options, body, sink);
  if (keys) keys->numbered = false;  // A blank line may have been.
  return keys;
}

}  // namespace

Schema with_optional_values(Schema schema) {
  for (Column& column : schema.columns) column.nullable = !contains(schema.primary_key, column.id);
  return schema;
}

void Survey::append(const Survey& next) {
  spelling.marks.append(next.spelling.marks);
  spelling.saw_escaped_null = spelling.saw_escaped_null || next.spelling.saw_escaped_null;
  if (spelling.first_backslash) spelling.first_backslash = next.spelling.first_backslash;
  spelling.title_lines = next.spelling.title_lines;  // Each piece repeats them.
  rows += next.rows;
  numbered = numbered || next.numbered;
  half_numbered = half_numbered || next.half_numbered;
  totals.append(next.totals);
  sum_of_times += next.sum_of_times;
  if (from_folders.empty()) from_folders = next.from_folders;
}

Result<> Survey::verdict() const {
  TH_TRY(spelling.marks.verdict());
  if (spelling.saw_escaped_null) TH_TRY(spelling.first_backslash);
  return totals.verdict();
}

std::uint32_t Survey::evidence() const {
  const DecimalMarks& marks = spelling.marks;
  return (marks.saw_point ? kPoint : 0) | (marks.saw_comma ? kComma : 0) | (marks.first_doubt ? 0 : kDoubtfulNumber) |
         (spelling.saw_escaped_null ? kEscapedNull : 0) | (spelling.first_backslash ? 0 : kBackslash) |
         (totals.saw_empty_first_column() ? kEmptyFirstColumn : 0);
}

Survey Survey::from_evidence(std::uint32_t evidence) {
  const auto saw = [evidence](std::uint32_t bit) { return (evidence & bit) != 0; };
  const auto doubt = [&](std::uint32_t bit) -> Result<> {
    if (!saw(bit)) return {};
    return fail(Code::bad_request, "ambiguous", "an earlier row may now read otherwise");
  };
  return {
      .spelling = {.marks = {.saw_point = saw(kPoint), .saw_comma = saw(kComma), .first_doubt = doubt(kDoubtfulNumber)},
                   .saw_escaped_null = saw(kEscapedNull),
                   .first_backslash = doubt(kBackslash)},
      .totals = TotalsWatch(saw(kEmptyFirstColumn))};
}

Result<> read_rows(const Schema& schema, Format format, const ReadOptions& options, std::string_view body,
                   RowSink& sink) {
  const Survey survey = TH_TRY(survey_rows(schema, format, options, body, sink));
  if (options.sum_of_times && options.sum_of_times != survey.sum_of_times) {
    return fail(Code::bad_request, "zone_rules",
                "a node has other rules for the time zone than this machine; give all the same tzdata, and restart "
                "the nodes");
  }
  return survey.verdict();
}

Result<Survey> survey_rows(const Schema& schema, Format format, const ReadOptions& options, std::string_view body) {
  RowSink discard = [](const ReadRow& /*row*/) {};
  return survey_rows(schema, format, options, body, discard);
}

Result<Survey> survey_rows(const Schema& schema, Format format, const ReadOptions& options, std::string_view body,
                           RowSink& sink) {
  return (options.keys_suffice ? read_deletion : read_body)(schema, format, options, body, sink);
}

}  // namespace th
