#include "ingest/bad_input.h"
#include "ingest/cells.h"
#include "ingest/csv_header.h"
#include "ingest/csv_records.h"
#include "ingest/read_rows.h"

namespace th {
namespace {

class CsvRows {
 public:
  CsvRows(const Schema& schema, const ReadOptions& options, const CsvHeader& header)
      : schema_(schema), options_(options), header_(header), cells_(options), row_(schema.columns.size()) {}

  Result<std::span<const Value>> read(const CsvRecords& records) {
    const std::span<const CsvField> fields = records.fields();
    if (fields.size() != header_.columns.size()) return wrong_width(records);
    for (std::size_t at = 0; at < fields.size(); ++at) {
      if (const std::optional<std::size_t> index = header_.columns[at]) {
        // Most cells are of this kind, and are spared the layers that can explain an error.
        if (const auto plain = plain_integer(schema_.columns[*index], fields[at].text);
            plain && fields[at].text != options_.null_text) {
          row_[*index].emplace<std::int64_t>(*plain);
          continue;
        }
        Result<Value> value = read_field(schema_.columns[*index], fields[at], records.line());
        if (!value) return at_place(records.line(), column_name(at), std::unexpected(std::move(value).error()));
        row_[*index] = *value;
      } else if (!options_.ignore_unknown_columns && !trimmed(fields[at].text).empty()) {
        return at_place(records.line(), column_name(at),
                        bad_value("{} has no name in the header; set unknown_columns=ignore to leave it out",
                                  quoted_text(fields[at].text)));
      }
    }
    return row_;
  }

  // Files with semicolons mostly come from where the decimal mark is a comma.
  DecimalMarks marks() const {
    DecimalMarks marks = cells_.marks();
    marks.expect_commas = header_.delimiter == ';';
    return marks;
  }

 private:
  Result<Value> read_field(const Column& column, const CsvField& field, std::uint64_t line) {
    const bool is_text = column.type == ColumnType::string;
    const bool exact = is_text && (field.quoted || !(options_.trim_spaces || header_.padded));
    const std::string_view text = exact ? field.text : trimmed(field.text);
    if (field.quoted && text.empty() && column.nullable && options_.null_text == R"("")") return Value();
    if (!(is_text && field.quoted)) {
      if (text.empty() || text == options_.null_text || (!is_text && usually_means_null(text))) {
        if (column.nullable) return Value();
        if (!is_text || !text.empty()) return bad_value("there is no value, and the column is not nullable");
      } else if (column.nullable && !options_.null_text && usually_means_null(text)) {
        return ambiguous("'{0}' could be text or no value; set null={0}, or null= to keep it as text", text);
      }
    }
    return cells_.read(column, text, line);
  }

  std::string column_name(std::size_t field) const {
    const auto index = field < header_.columns.size() ? header_.columns[field] : std::nullopt;
    return index ? schema_.columns[*index].name : std::to_string(field + 1);
  }

  std::unexpected<Error> wrong_width(const CsvRecords& records) const {
    const std::size_t found = records.fields().size();
    const std::size_t expected = header_.columns.size();
    return at_place(records.line(), column_name(std::min(found, expected)),
                    bad_value("the header has {} fields but this row, which starts {}, has {}{}", expected,
                              quoted_text(records.fields()[0].text), found,
                              found > expected ? "; put quotes around values that hold the delimiter" : ""));
  }

  const Schema& schema_;
  const ReadOptions& options_;
  const CsvHeader& header_;
  CellReader cells_;
  std::vector<Value> row_;
};

// What stands above the header is left out, so none of it may be a row.
Result<> check_title(CsvRows rows, std::string_view title, char delimiter, Quotes quotes) {
  std::uint64_t line = 1;
  for (std::size_t start = 0; start < title.size(); start = next_line_start(title, start)) {
    CsvRecords records(title.substr(start), delimiter, quotes, line++);
    if (records.next() && !records.empty() && rows.read(records)) {
      return at_place(records.line(), "", bad_value("a row stands above the header; move the header to the top"));
    }
  }
  return {};
}

}  // namespace

Result<DecimalMarks> read_csv(const Schema& schema, const ReadOptions& options, std::string_view text, RowSink& sink) {
  const CsvHeader header = TH_TRY(find_header(schema, options, text));
  CsvRows rows(schema, options, header);
  if (header.start > 0) TH_TRY(check_title(rows, text.substr(0, header.start), header.delimiter, options.quotes));
  CsvRecords records(text.substr(header.end), header.delimiter, options.quotes,
                     header.next_line + options.skipped_lines);
  std::vector<std::uint8_t> given(schema.columns.size());
  for (const std::optional<std::size_t> column : header.columns) {
    if (column) given[*column] = 1;
  }
  while (TH_TRY(records.next())) {
    if (records.blank()) continue;
    Result<std::span<const Value>> row = rows.read(records);
    // Writers that quote every field spell a blank line as "","". It is a row only in a table that can hold it.
    if (!row && records.empty() && records.fields().size() > 1) continue;
    sink({TH_TRY(std::move(row)), given, records.line()});
  }
  return rows.marks();
}

}  // namespace th
