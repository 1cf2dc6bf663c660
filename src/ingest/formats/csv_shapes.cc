#include "ingest/formats/csv_shapes.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <bitset>

#include "ingest/formats/bad_input.h"
#include "ingest/formats/cells.h"
#include "ingest/formats/numbers.h"

namespace th {
namespace {

// A number or a time counts even if it needs an option, or has too many digits.
bool looks_like_value(const Column& column, std::string_view text, const ReadOptions& options) {
  const Result<Value> value = CellReader(options).read(column, text);
  if (value || value.error().reason == "ambiguous") return true;
  return column.type == ColumnType::timestamp ? absl::ascii_isdigit(static_cast<unsigned char>(text.front()))
                                              : parse_numeral(text, 0).has_value();
}

bool has_spaces_after_delimiters(std::span<const CsvField> fields) {
  return std::ranges::all_of(fields.subspan(1),
                             [](const CsvField& field) { return field.spaced || field.text.starts_with(' '); });
}

}  // namespace

CsvShapes::CsvShapes(const Schema& schema, const ReadOptions& options, const CsvHeader& header)
    : schema_(schema), options_(options), header_(header), names_(schema) {
  bool has_text = false;
  bool names_fit = true;
  for (const std::optional<std::size_t> position : header.columns) {
    if (!position) continue;
    ++named_;
    const Column& column = schema.columns[*position];
    has_text = has_text || column.type == ColumnType::string;
    names_fit = names_fit && (column.type == ColumnType::string || looks_like_value(column, column.name, options));
  }
  header_could_be_row_ = has_text && names_fit;
}

CsvShapes::Fit CsvShapes::fit_of(std::span<const CsvField> fields) const {
  Fit fit;
  for (std::size_t at = 0; at < std::min(fields.size(), header_.columns.size()); ++at) {
    const std::optional<std::size_t> position = header_.columns[at];
    if (!position) continue;
    const Column& column = schema_.columns[*position];
    const std::string_view text = trimmed(fields[at].text);
    fit.filled += text.empty() ? 0 : 1;
    if (column.type == ColumnType::string) continue;
    if (text.empty() || text == options_.null_text || usually_means_null(text)) {
      fit.lacks_value = fit.lacks_value || !column.nullable;
    } else {
      ++(looks_like_value(column, text, options_) ? fit.fitting : fit.misfitting);
    }
  }
  return fit;
}

std::size_t CsvShapes::count_names(std::span<const CsvField> fields) const {
  std::bitset<kMaxColumns> named;
  for (const CsvField& field : fields) {
    std::string_view text = field.text;
    if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
    if (text.size() > 1 && text.starts_with('"') && text.ends_with('"')) text = text.substr(1, text.size() - 2);
    if (const std::optional<std::size_t> column = names_.find(text)) {
      named.set(*column);
    } else if (named.none() && &field == fields.data() && header_.columns.front() && named_ == fields.size()) {
      return 0;  // Spares nearly every row the rest.
    }
  }
  return named.count();
}

bool CsvShapes::is_row_above(std::span<const CsvField> fields) const {
  const Fit fit = fit_of(fields);
  if (fit.fitting > 1 && fit.fitting > fit.misfitting) return true;
  if (fields.size() != header_.columns.size())
    return fields.size() > 1 && fields.size() + 1 >= header_.columns.size() && fit.fitting > 0 && fit.misfitting == 0;
  if (fit.misfitting == 0) return !fit.lacks_value || (fit.fitting > 0 && fit.filled + 1 >= named_);
  // A title that a spreadsheet has padded has empty fields, and a row with a bad value has few or none.
  return fit.filled > 1 && !fit.lacks_value && (fit.fitting > 0 || (fit.misfitting == 1 && fit.filled == named_));
}

Result<std::uint64_t> CsvShapes::check_title(std::string_view title) const {
  std::uint64_t with_text = 0;
  std::uint64_t line = 1;
  for (std::size_t start = 0; start < title.size(); start = next_line_start(title, start), ++line) {
    for (const char delimiter : kDelimiters) {
      CsvRecords records(title.substr(start), delimiter, options_.quotes, line);
      if (!records.next()) {
        records = CsvRecords(title.substr(start), delimiter, Quotes::text, line);
        if (!records.next()) continue;
      }
      if (records.empty()) continue;
      const bool own = delimiter == header_.delimiter;
      with_text += own ? 1 : 0;
      if (options_.any_title) continue;
      if (count_names(records.fields()) > 1)
        return at_place(line, "", bad_value("another header stands above the header; load each part by itself"));
      if ((own || records.fields().size() > 1) && is_row_above(records.fields())) {
        return at_place(line, "",
                        bad_value("a row stands above the header; move the header to the top, or if this line is a "
                                  "title, remove it"));
      }
    }
  }
  return with_text;
}

// A line of an address, such as `10, High St, London`, may have the width and the types of a row. Its spaces give it
// away, unless the file's rows have them too.
Result<> CsvShapes::check_lines(std::string_view record, std::uint64_t line) const {
  if (options_.quotes != Quotes::unknown || header_.columns.size() == 1) return {};
  CsvRecords lines(record, header_.delimiter, Quotes::text, line);
  const auto as_wide = [&] { return lines.fields().size() == header_.columns.size(); };
  if (!lines.next() || !as_wide()) return {};
  const bool rows_have_spaces = header_.padded || has_spaces_after_delimiters(lines.fields());
  bool has_row = false;
  bool ends_as_wide = false;
  while (lines.next().value_or(false)) {
    ends_as_wide = as_wide();
    if (has_row || !ends_as_wide || (!rows_have_spaces && has_spaces_after_delimiters(lines.fields()))) continue;
    const Fit fit = fit_of(lines.fields());
    has_row = fit.misfitting == 0 && !fit.lacks_value;
  }
  return has_row && ends_as_wide ? Result<>(swallowed_rows(line, lines.line())) : Result<>();
}

// A name that is no value of its column is refused as such. A row without text may equal names such as 0, 1 and 2.
bool CsvShapes::is_header(const CsvRecords& records) const {
  // Where few columns are needed, a title such as `Account,HQ` passes for the header, and this is the real one.
  if (records.line() <= kMaxHeaderLine && named_ < header_.columns.size() && count_names(records.fields()) >= named_ &&
      (header_could_be_row_ || count_names(records.fields()) > named_))
    return true;
  if (!header_could_be_row_) return false;
  if (header_.columns.size() > 1) return named_ > 1 && count_names(records.fields()) >= named_;
  const std::optional<std::size_t> column = header_.columns.front();
  return column && !records.fields().front().quoted && records.fields().front().text == schema_.columns[*column].name;
}

}  // namespace th
