#include "ingest/formats/records.h"

#include "ingest/formats/bad_input.h"
#include "ingest/formats/column_names.h"
#include "ingest/formats/csv_header.h"
#include "ingest/formats/csv_records.h"
#include "ingest/formats/encoding.h"
#include "ingest/formats/folder_columns.h"
#include "ingest/formats/json_records.h"
#include "ingest/formats/read_rows.h"

namespace th {
namespace {

constexpr std::string_view kSpace = " \t\r\n";

struct Record {
  std::string_view text;
  std::uint64_t line = 0;
};

std::unexpected<Error> unfinished() { return fail(Code::bad_request, "unfinished", "it has no whole row yet"); }

bool is_array(std::string_view text) { return text[text.find_first_not_of(kSpace)] == '['; }

// Where the last record ends, if an unfinished one follows it. Any other fault is for the reader to name.
template <class Records>
std::optional<std::size_t> before_unfinished(Records records, auto end_of) {
  for (std::size_t end = 0;; end = end_of(records)) {
    const Result<bool> more = records.next();
    if (!more && more.error().reason == "unfinished") return end;
    if (!more.value_or(false)) return std::nullopt;
  }
}

Result<std::vector<Record>> split_csv(std::string_view text, Opening opening, const ReadOptions& options) {
  const std::string_view rows = text.substr(opening.size_bytes);
  CsvRecords records(rows, opening.delimiter, options.quotes,
                     1 + options.skipped_lines + count_line_ends(text.substr(0, opening.size_bytes)));
  std::vector<Record> found;
  for (std::size_t start = 0; TH_TRY(records.next()); start = records.offset())
    found.push_back({rows.substr(start, records.offset() - start), records.line()});
  return found;
}

// Outside an array, a line at which no object can be found is a record too.
Result<std::vector<Record>> split_json(std::string_view text, std::uint64_t line) {
  std::vector<Record> found;
  if (is_array(text)) {
    for (JsonRecords records(text, line); TH_TRY(records.next());) found.push_back({records.object(), records.line()});
    return found;
  }
  for (std::size_t start = 0; (start = text.find_first_not_of(kSpace)) != std::string_view::npos;) {
    line += count_line_ends(text.substr(0, start));
    text.remove_prefix(start);
    JsonRecords records(text.substr(0, text.starts_with('{') ? std::string_view::npos : 0));
    const bool is_object = records.next().value_or(false) && !records.object().contains("\n{");
    found.push_back({is_object ? records.object() : text.substr(0, text.find_first_of("\r\n")), line});
    line += count_line_ends(found.back().text);
    text.remove_prefix(found.back().text.size());
  }
  return found;
}

// Whether it is the header again, behind a byte order mark or what a writer left of a line as it died.
bool repeats_header(const ColumnNames& names, const CsvHeader& header, std::span<const CsvField> fields,
                    std::span<const std::optional<std::size_t>> columns) {
  constexpr std::size_t kMostNameBytes = 256;
  if (header.columns.empty() || columns.size() < header.columns.size()) return false;
  const std::size_t first = columns.size() - header.columns.size();
  if (!std::ranges::equal(columns.subspan(first + 1), std::span(header.columns).subspan(1)) ||
      std::ranges::any_of(columns.first(first), [](auto one) { return one.has_value(); }))
    return false;
  if (columns[first] || !header.columns.front()) return columns[first] == header.columns.front();
  const std::string_view text = fields[first].text;
  for (std::size_t size = 1; size < std::min(text.size(), kMostNameBytes); ++size)
    if (names.find(text.substr(text.size() - size)) == header.columns.front()) return true;
  return false;
}

// Whether it names at least half as many columns as the header, but otherwise. The rows after it are then unlike those
// before.
bool is_other_header(const Schema& schema, const ReadOptions& options, const CsvHeader& header,
                     std::string_view record) {
  CsvRecords records(record, header.delimiter, options.quotes);
  if (!records.next().value_or(false)) return false;
  const ColumnNames names(schema);
  std::vector<std::optional<std::size_t>> columns;
  for (const CsvField& field : records.fields()) columns.push_back(names.find(field.text));
  const auto named = [](const auto& all) {
    return std::ranges::count_if(all, [](auto one) { return one.has_value(); });
  };
  return named(columns) > 1 && 2 * named(columns) >= named(header.columns) &&
         !repeats_header(names, header, records.fields(), columns);
}

// Finds the bad ones by halves.
class Sieve {
 public:
  Sieve(const Schema& schema, Format format, const ReadOptions& options, std::string_view opening)
      : schema_(schema),
        format_(format),
        options_(options),
        opening_(opening),
        kept_(opening),
        next_line_(1 + options.skipped_lines + count_line_ends(opening)) {}

  Result<> sift(std::span<const Record> records) {
    if (records.empty()) return {};
    Bytes body(opening_);
    for (const Record& record : records) body += record.text;
    ReadOptions options = options_;
    options.skipped_lines = records.front().line - 1 - count_line_ends(opening_);
    const auto is_object = [](const Record& record) {
      return record.text.starts_with('{') && record.text.ends_with('}');
    };
    const Result<Survey> survey = format_ == Format::csv || std::ranges::all_of(records, is_object)
                                      ? survey_rows(schema_, format_, options, body)
                                      : at_place(records.front().line, "", bad_value("this is no whole JSON object"));
    if (survey) {
      rows_ += survey->rows;
      for (const Record& record : records) keep(record);
      return {};
    }
    if (records.size() > 1) {
      TH_TRY(sift(records.first(records.size() / 2)));
      return sift(records.subspan(records.size() / 2));
    }
    if (survey.error().reason == "ambiguous") return std::unexpected(survey.error());
    bad_.push_back({records.front().line, rows_, survey.error(), std::string(records.front().text)});
    return {};
  }

  std::vector<BadRow> finish(Bytes& body) && {
    body = kept_.empty() ? "[]" : std::move(kept_);
    return std::move(bad_);
  }

 private:
  // A lone LF could join the CR that ends the record before.
  void keep(const Record& record) {
    for (; next_line_ < record.line; ++next_line_) kept_ += "\r\n";
    kept_ += record.text;
    next_line_ += count_line_ends(record.text);
  }

  const Schema& schema_;
  Format format_;
  const ReadOptions& options_;
  std::string_view opening_;
  Bytes kept_;
  std::uint64_t next_line_;
  std::uint64_t rows_ = 0;
  std::vector<BadRow> bad_;
};

Result<CsvHeader> header_of(const Schema& schema, const ReadOptions& options, std::string_view text) {
  const FolderColumns folders = TH_TRY(FolderColumns::open(schema, options));
  return find_header(folders.relax(as_in_files(options.keys_suffice ? with_optional_values(schema) : schema)), options,
                     text);
}

}  // namespace

Result<Opening> find_opening(const Schema& schema, Format format, const ReadOptions& options, std::string_view text) {
  if (format == Format::json) return Opening{is_array(text) ? text.find('[') + 1 : 0};
  const CsvHeader header = TH_TRY(header_of(schema, options, text));
  return Opening{header.end, header.delimiter};
}

Result<std::size_t> finished_bytes(const Schema& schema, Format format, const ReadOptions& options,
                                   std::string_view body) {
  if (format == Format::csv) body = body.substr(0, body.find_last_of("\r\n") + 1);
  if (body.find_first_not_of(" \t\r\n\xef\xbb\xbf") == std::string_view::npos) return unfinished();
  std::string_view rest = TH_TRY(text_of(body));
  const Opening opening = TH_TRY(find_opening(schema, format, options, rest));
  std::optional<std::size_t> end;
  if (format == Format::csv) {
    rest.remove_prefix(opening.size_bytes);
    end = before_unfinished(CsvRecords(rest, opening.delimiter, options.quotes), std::mem_fn(&CsvRecords::offset));
  } else {
    // A line that a crash has torn never closes either, but it is not the last.
    const std::size_t last = opening.size_bytes > 0 ? 0 : rest.rfind("\n{") + 1;
    rest.remove_prefix(last);
    end = before_unfinished(JsonRecords(rest), [rest](const JsonRecords& records) {
      return static_cast<std::size_t>(records.object().end() - rest.begin());
    });
    if (end && (opening.size_bytes > 0 || last + *end == 0)) return unfinished();
  }
  return body.size() - rest.size() + end.value_or(rest.size());
}

Result<std::vector<BadRow>> sift_rows(const Schema& schema, Format format, const ReadOptions& options, Bytes& body) {
  const std::string_view text = TH_TRY(text_of(body));
  const Opening opening = format == Format::csv ? TH_TRY(find_opening(schema, format, options, text)) : Opening();
  const std::string_view header = text.substr(0, opening.size_bytes);
  if (format == Format::csv) std::ignore = TH_TRY(survey_rows(schema, format, options, header));
  Sieve sieve(schema, format, options, header);
  TH_TRY(sieve.sift(
      TH_TRY(format == Format::csv ? split_csv(text, opening, options) : split_json(text, 1 + options.skipped_lines))));
  Bytes kept;
  std::vector<BadRow> bad_rows = std::move(sieve).finish(kept);
  const CsvHeader first = format == Format::csv ? TH_TRY(header_of(schema, options, header)) : CsvHeader();
  for (const BadRow& row : bad_rows) {
    if (format == Format::csv && is_other_header(as_in_files(schema), options, first, row.text)) {
      return at_place(row.line, "",
                      bad_value("this is another header, with other columns or another order; move it and the rows "
                                "after it into a file of their own"));
    }
  }
  body = std::move(kept);
  return bad_rows;
}

}  // namespace th
