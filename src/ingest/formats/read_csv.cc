#include <algorithm>

#include "ingest/formats/bad_input.h"
#include "ingest/formats/cells.h"
#include "ingest/formats/csv_header.h"
#include "ingest/formats/csv_records.h"
#include "ingest/formats/csv_shapes.h"
#include "ingest/formats/read_rows.h"

namespace th {
namespace {

// As PostgreSQL and MySQL write text.
Result<std::string> without_escapes(std::string_view text) {
  using namespace std::string_view_literals;
  constexpr std::string_view kLetters = "\\ntrbfv0";
  constexpr std::string_view kMeanings = "\\\n\t\r\b\f\v\0"sv;
  std::string plain;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (text[at] != '\\') {
      plain += text[at];
      continue;
    }
    const std::size_t letter = ++at < text.size() ? kLetters.find(text[at]) : std::string_view::npos;
    if (letter == std::string_view::npos) return bad_value("{} has a backslash that is no escape", quoted_text(text));
    plain += kMeanings[letter];
  }
  return plain;
}

class CsvRows {
 public:
  CsvRows(const Schema& schema, const ReadOptions& options, const CsvHeader& header)
      : schema_(schema), options_(options), header_(header), cells_(options), row_(schema.columns.size()) {}

  Result<std::span<const Value>> read(const CsvRecords& records) {
    const std::span<const CsvField> fields = records.fields();
    if (fields.size() != header_.columns.size()) return wrong_width(records);
    if (!unescaped_.empty()) unescaped_.clear();
    for (std::size_t at = 0; at < fields.size(); ++at) {
      if (const std::optional<std::size_t> index = header_.columns[at]) {
        // Most cells are of this kind, and are spared the layers that can explain an error.
        if (const auto plain = plain_integer(schema_.columns[*index], fields[at].text);
            plain && fields[at].text != options_.null_text) {
          row_[*index].emplace<std::int64_t>(*plain);
          continue;
        }
        Result<Value> value = read_field(schema_.columns[*index], fields[at], records);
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

  // Whether a blank record has spaces that would be stored as text.
  bool holds_spaces(const CsvRecords& records) {
    const auto is_text = [](const Value& value) {
      return std::holds_alternative<std::string_view>(value) && value != Value(std::string_view());
    };
    if (std::ranges::all_of(records.fields(), [](const CsvField& field) { return field.text.empty(); })) return false;
    return read(records) && std::ranges::any_of(row_, is_text);
  }

  // Files with semicolons mostly come from where the decimal mark is a comma.
  Spelling spelling() const {
    Spelling spelling = spelling_;
    spelling.marks = cells_.marks();
    spelling.marks.expect_commas = header_.delimiter == ';';
    return spelling;
  }

 private:
  bool trims() const { return options_.spaces == Spaces::keep ? header_.padded : options_.spaces == Spaces::trim; }

  Result<Value> read_field(const Column& column, const CsvField& field, const CsvRecords& records) {
    const bool is_text = column.type == ColumnType::string;
    const bool exact = is_text && (field.quoted || !trims());
    const std::string_view text = exact ? field.text : trimmed(field.text);
    if (field.quoted && text.empty() && column.nullable && options_.null_text == R"("")") return Value();
    if (field.quoted && text.empty() && column.nullable && is_text && !options_.null_text && quotes_all(records)) {
      return ambiguous(R"("" could be the empty text or no value, as this row quotes every field; set null="" for no )"
                       "value, or null= to keep it as text");
    }
    if (text == "\\N" && !field.quoted) spelling_.saw_escaped_null = true;
    if (!(is_text && field.quoted)) {
      if (text.empty() || text == options_.null_text || (!is_text && usually_means_null(text))) {
        if (column.nullable) return Value();
        if (!is_text || !text.empty()) return bad_value("there is no value, and the column is not nullable");
      } else if (column.nullable && !options_.null_text && usually_means_null(text)) {
        return ambiguous("'{0}' could be text or no value; set null={0}, or null= to keep it as text", text);
      }
    }
    if (is_text && !field.quoted && header_.delimiter == '\t' && text.contains('\\'))
      return read_backslashes(column, text, records.line());
    const bool guarded = is_text && options_.strip_apostrophes && text.starts_with('\'');
    return cells_.read(column, text.substr(guarded ? 1 : 0), records.line());
  }

  Result<Value> read_backslashes(const Column& column, std::string_view text, std::uint64_t line) {
    if (options_.backslashes == Backslashes::escape)
      return cells_.read(column, unescaped_.emplace_back(TH_TRY(without_escapes(text))), line);
    if (options_.backslashes == Backslashes::unknown && spelling_.first_backslash && text != "\\N") {
      spelling_.first_backslash =
          at_place(line, column.name,
                   ambiguous("{} could have escapes, as the file has \\N for no value; set backslashes=escape or "
                             "backslashes=text",
                             quoted_text(text)));
    }
    return cells_.read(column, text, line);
  }

  // A writer that quotes only where it must, and so means the empty text by "", leaves plain numbers bare.
  bool quotes_all(const CsvRecords& records) const {
    const std::span<const CsvField> fields = records.fields();
    if (!std::ranges::all_of(fields, &CsvField::quoted)) return false;
    for (std::size_t at = 0; at < fields.size(); ++at) {
      const std::optional<std::size_t> index = header_.columns[at];
      const std::string_view text = fields[at].text;
      if (index && schema_.columns[*index].type != ColumnType::string && !text.empty() &&
          !text.contains(header_.delimiter))
        return true;
    }
    return false;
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
  std::deque<std::string> unescaped_;  // Of the last row.
  Spelling spelling_;
};

}  // namespace

Result<Spelling> read_csv(const Schema& schema, const ReadOptions& options, std::string_view text, RowSink& sink) {
  const CsvHeader header = TH_TRY(find_header(schema, options, text));
  const CsvShapes shapes(schema, options, header);
  const std::uint64_t title_lines = TH_TRY(shapes.check_title(text.substr(0, header.start)));
  CsvRows rows(schema, options, header);
  text.remove_prefix(header.end);
  CsvRecords records(text, header.delimiter, options.quotes, header.next_line + options.skipped_lines);
  std::vector<std::uint8_t> given(schema.columns.size());
  for (const std::optional<std::size_t> column : header.columns) {
    if (column) given[*column] = 1;
  }
  const bool may_be_text_format =
      options.backslashes == Backslashes::escape && header.delimiter == '\t' && options.quotes == Quotes::unknown;
  for (std::size_t start = 0; TH_TRY(records.next()); start = records.offset()) {
    if (records.blank()) {
      if (options.space_rows == SpaceRows::skip || !rows.holds_spaces(records)) continue;
      if (options.space_rows == SpaceRows::reject) {
        return at_place(records.line(), "",
                        ambiguous("it has only spaces, and could be a row or a blank line; set space_rows=keep, or "
                                  "space_rows=skip"));
      }
    }
    if (may_be_text_format && std::ranges::any_of(records.fields(), &CsvField::quoted)) {
      return at_place(records.line(), "",
                      ambiguous("a value starts with a quote, which a database's text format takes for an ordinary "
                                "character; set quotes=text if it is one, or quotes=enclose"));
    }
    if (records.spans_lines()) TH_TRY(shapes.check_lines(text.substr(start, records.offset() - start), records.line()));
    if (!options.keep_headers && shapes.is_header(records))
      return at_place(records.line(), "",
                      bad_value("this is another header, as it names the columns; load each part by itself, or if it "
                                "is a row like the others, {}set headers=keep",
                                header.columns.size() == 1 ? "put it in quotes or " : ""));
    Result<std::span<const Value>> row = rows.read(records);
    // Writers that quote every field spell a blank line as "","". It is a row only in a table that can hold it.
    if (!row && records.empty() && records.fields().size() > 1) continue;
    sink({TH_TRY(std::move(row)), given, records.line()});
    if (options.sink_verdict != nullptr) TH_TRY(*options.sink_verdict);
  }
  Spelling spelling = rows.spelling();
  spelling.title_lines = title_lines;
  return spelling;
}

}  // namespace th
