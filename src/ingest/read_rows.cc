#include "ingest/read_rows.h"

#include "ingest/encoding.h"

namespace th {
namespace {

// The survey's run of rows goes on from `run`.
Result<Survey> read_body(const Schema& schema, Format format, const ReadOptions& options, std::string_view body,
                         RowRun run, RowSink& sink) {
  const std::string_view text = TH_TRY(text_of(body));
  const auto read = format == Format::csv ? read_csv : read_json;
  const std::optional<NumberingColumns> numbering = numbering_columns(schema);
  // Rows that were numbered anew would match no stored row, so an update must bring its numbers.
  if (!numbering || options.partial_rows) return Survey{TH_TRY(read(schema, options, text, sink))};

  std::vector<Value> numbered;
  RowSink number = [&](const ReadRow& read_row) {
    const std::span<const Value> row = read_row.values;
    run.append(schema, row);
    numbered.assign(row.begin(), row.end());
    for (const auto& [at, value] : {std::pair(numbering->row, run.rows), std::pair(numbering->digest, run.digest)}) {
      if (std::holds_alternative<std::monostate>(row[at])) numbered[at] = static_cast<std::int64_t>(value);
    }
    sink({numbered, read_row.given, read_row.line});
  };
  DecimalMarks marks = TH_TRY(read(as_in_files(schema), options, text, number));
  return Survey{std::move(marks), run};
}

}  // namespace

Result<> read_rows(const Schema& schema, Format format, const ReadOptions& options, std::string_view body,
                   RowSink& sink) {
  const RowRun skipped{options.skipped_rows, options.skipped_digest};
  return TH_TRY(read_body(schema, format, options, body, skipped, sink)).marks.verdict();
}

Result<Survey> survey_rows(const Schema& schema, Format format, const ReadOptions& options, std::string_view body) {
  RowSink discard = [](const ReadRow& /*row*/) {};
  return read_body(schema, format, options, body, {}, discard);
}

}  // namespace th
