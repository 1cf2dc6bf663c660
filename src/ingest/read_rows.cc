#include "ingest/read_rows.h"

#include "ingest/bad_input.h"
#include "ingest/encoding.h"
#include "ingest/folder_columns.h"

namespace th {
namespace {

Result<std::size_t> columns_in_digest(const Schema& schema, const ReadOptions& options) {
  if (options.numbered_through.empty()) return schema.columns.size();
  const Column* last = schema.find(options.numbered_through);
  if (last == nullptr) {
    return fail(Code::bad_request, "bad_option", "numbered_through names {}, and the table has no such column",
                quoted_text(options.numbered_through));
  }
  return static_cast<std::size_t>(last - schema.columns.data()) + 1;
}

// Fills in the numbers that a row lacks. `values` holds the row then, and `run` goes on by it.
ReadRow number_row(const Schema& schema, const ReadOptions& options, NumberingColumns numbering, std::size_t columns,
                   ReadRow row, RowRun& run, std::vector<Value>& values) {
  const RowRun before = run;
  run.append(schema, row.values.first(columns));
  values.assign(row.values.begin(), row.values.end());
  Value& number = values[numbering.row];
  Value& digest = values[numbering.digest];
  if (number == Value() && digest == Value() && !options.write_hash) row.numbered_after = before;
  if (number == Value()) number = static_cast<std::int64_t>(run.rows);
  if (digest == Value())
    digest = static_cast<std::int64_t>(options.write_hash ? keyed_digest(*options.write_hash, run.rows) : run.digest);
  row.values = values;
  row.through = run;
  return row;
}

std::uint64_t sum_of_times(const Schema& schema, std::span<const Value> row) {
  std::uint64_t sum = 0;
  for (std::size_t at = 0; at < row.size(); ++at) {
    if (schema.columns[at].type == ColumnType::timestamp && row[at] != Value())
      sum += static_cast<std::uint64_t>(std::get<std::int64_t>(row[at]));
  }
  return sum;
}

// The survey's run of rows goes on from `run`.
Result<Survey> read_body(const Schema& schema, Format format, const ReadOptions& options, std::string_view body,
                         RowRun run, RowSink& sink) {
  const std::string_view text = TH_TRY(text_of(body));
  // Rows that were numbered anew would match no stored row, so an update must bring its numbers.
  const std::optional<NumberingColumns> numbering = options.partial_rows ? std::nullopt : numbering_columns(schema);
  const std::size_t hashed_columns = TH_TRY(columns_in_digest(schema, options));
  FolderColumns folders = TH_TRY(FolderColumns::open(schema, options));
  const bool watch_totals = format == Format::csv && !options.keep_totals && !options.piece;
  Survey survey{.run = run};
  Result<> filled;
  std::vector<Value> numbered;
  RowSink complete = [&](const ReadRow& read) {
    const Result<ReadRow> row = folders.fill(read);
    if (!row && filled) filled = std::unexpected(row.error());
    if (!filled) return;
    if (watch_totals) survey.totals.see(schema, row->values, row->line);
    if (options.timezone) survey.sum_of_times += sum_of_times(schema, row->values);
    if (numbering) return sink(number_row(schema, options, *numbering, hashed_columns, *row, survey.run, numbered));
    ++survey.run.rows;
    sink(*row);
  };
  const Schema in_text = folders.relax(numbering ? as_in_files(schema) : schema);
  survey.spelling = TH_TRY((format == Format::csv ? read_csv : read_json)(in_text, options, text, complete));
  TH_TRY(filled);
  survey.from_folders = folders.filled();
  return survey;
}

}  // namespace

void Survey::append(const Survey& next) {
  spelling.marks.append(next.spelling.marks);
  spelling.saw_escaped_null = spelling.saw_escaped_null || next.spelling.saw_escaped_null;
  if (spelling.first_backslash) spelling.first_backslash = next.spelling.first_backslash;
  spelling.title_lines = next.spelling.title_lines;  // Each piece repeats them.
  run.append(next.run);
  totals.append(next.totals);
  sum_of_times += next.sum_of_times;
  if (from_folders.empty()) from_folders = next.from_folders;
}

Result<> Survey::verdict() const {
  TH_TRY(spelling.marks.verdict());
  if (spelling.saw_escaped_null) TH_TRY(spelling.first_backslash);
  return totals.verdict();
}

RowRun start_of_source(const ReadOptions& options) {
  return {0, options.source && !options.source->empty() ? strong_hash(*options.source) : 0};
}

Result<> read_rows(const Schema& schema, Format format, const ReadOptions& options, std::string_view body,
                   RowSink& sink) {
  const RowRun before = options.skipped_rows > 0
                            ? RowRun{options.skipped_rows, options.skipped_digest, options.skipped_check}
                            : start_of_source(options);
  const Survey survey = TH_TRY(read_body(schema, format, options, body, before, sink));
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
  return read_body(schema, format, options, body, {}, sink);
}

}  // namespace th
