#include "ingest/formats/csv_header.h"

#include <algorithm>

#include "ingest/formats/bad_input.h"
#include "ingest/formats/column_names.h"
#include "ingest/formats/csv_records.h"
#include "ingest/formats/encoding.h"

namespace th {
namespace {

constexpr std::size_t kMaxHeaderBytes = 1_MiB;

struct Candidate {
  CsvHeader header;
  std::uint64_t line = 1;
  std::size_t matches = 0;
  std::vector<std::string_view> missing;
  Result<> fault;
  Result<> encoding;

  bool complete() const { return matches > 0 && missing.empty(); }
  // Of two readings of one line that match equally, the one with more fields has found the delimiter.
  bool beats(const Candidate& other) const {
    if (complete() != other.complete()) return complete();
    if (matches != other.matches) return matches > other.matches;
    return matches > 0 && line == other.line && header.columns.size() > other.header.columns.size();
  }
};

Candidate try_line(const Schema& schema, const ColumnNames& names, const ReadOptions& options, CsvRecords& records) {
  Candidate found{.line = records.line()};
  std::vector<bool> named(schema.columns.size());
  for (const CsvField& field : records.fields()) {
    const bool guarded = options.strip_apostrophes && field.text.starts_with('\'');
    const std::optional<std::size_t> column =
        found.header.columns.emplace_back(names.find(field.text.substr(guarded ? 1 : 0)));
    if (!column && found.encoding) found.encoding = check_name(field.text, found.line);
    if (column && named[*column]) {
      found.fault = at_place(found.line, schema.columns[*column].name, bad_value("the header names it twice"));
    } else if (column) {
      named[*column] = true;
      ++found.matches;
    } else if (!options.twins_are_unknown && names.fits_several(field.text)) {
      found.fault = several_columns(found.line, field.text);
    } else if (found.fault && !options.ignore_unknown_columns && !trimmed(field.text).empty()) {
      found.fault = names.unknown(found.line, field.text);
    }
  }
  for (std::size_t at = 0; at < named.size(); ++at) {
    if (!named[at] && is_needed(schema, schema.columns[at], options)) found.missing.push_back(schema.columns[at].name);
  }
  const auto rest = records.fields().subspan(1);
  found.header.padded = !rest.empty() && std::ranges::all_of(rest, [&options](const CsvField& field) {
    return (field.spaced && options.quoted_names_pad) || field.text.starts_with(' ');
  });
  found.header.next_line = records.next_line();
  return found;
}

std::unexpected<Error> no_header(const Schema& schema, const Candidate& best) {
  if (best.matches == 0) {
    return at_place(1, schema.columns[0].name,
                    fail(Code::bad_request, "no_header",
                         "no header names the table's columns; the first line must, with commas, semicolons, tabs or | "
                         "between them"));
  }
  return at_place(best.line, best.missing[0],
                  fail(Code::bad_request, "missing_column", "the header lacks {}, which every row needs",
                       fmt::join(best.missing, ", ")));
}

}  // namespace

std::size_t next_line_start(std::string_view text, std::size_t offset) {
  const auto* end = std::ranges::find_if(text.substr(offset), [](char c) { return c == '\n' || c == '\r'; });
  const auto at = static_cast<std::size_t>(end - text.data());
  return std::min(text.size(), at + (text.substr(at).starts_with("\r\n") ? 2 : 1));
}

Result<CsvHeader> find_header(const Schema& schema, const ReadOptions& options, std::string_view text) {
  const ColumnNames names(schema);
  const std::string_view delimiters = options.delimiter != 0 ? std::string_view(&options.delimiter, 1) : kDelimiters;
  Candidate best;
  Result<> encoding;  // Of the first line that is not UTF-8.
  std::size_t start = 0;
  for (std::uint64_t line = 1; line <= kMaxHeaderLine && start < text.size();
       ++line, start = next_line_start(text, start)) {
    for (const char delimiter : delimiters) {
      CsvRecords records(text.substr(start, kMaxHeaderBytes), delimiter, options.quotes, line);
      if (!records.next() || records.offset() == kMaxHeaderBytes) continue;
      Candidate found = try_line(schema, names, options, records);
      if (encoding) encoding = found.encoding;
      if (!found.beats(best)) continue;
      best = std::move(found);
      best.header.delimiter = delimiter;
      best.header.start = start;
      best.header.end = start + records.offset();
    }
    // A single name may be a title above the real header.
    if (best.complete() && best.header.columns.size() > 1) break;
  }
  TH_TRY(best.matches > 0 ? best.encoding : encoding);
  if (!best.complete()) return no_header(schema, best);
  TH_TRY(best.fault);
  // One name shows no delimiter, and escapes come with tabs.
  if (best.header.columns.size() == 1 && options.delimiter == 0 && options.backslashes == Backslashes::escape)
    best.header.delimiter = '\t';
  return best.header;
}

}  // namespace th
