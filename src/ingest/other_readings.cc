#include "ingest/other_readings.h"

#include <algorithm>

#include "ingest/csv_header.h"
#include "ingest/encoding.h"
#include "ingest/folder_columns.h"
#include "ingest/row_numbers.h"

namespace th {
namespace {

bool is_padded(const Schema& schema, const ReadOptions& options, std::string_view start) {
  const Result<std::string_view> text = text_of(start);
  if (!text) return false;
  // Neither a deletion nor a file in a named folder need have every column.
  Schema relaxed = as_in_files(schema);
  ReadOptions lenient = options;
  lenient.partial_rows = !numbering_columns(schema);
  if (const Result<FolderColumns> folders = FolderColumns::open(schema, options)) relaxed = folders->relax(relaxed);
  const Result<CsvHeader> header = find_header(relaxed, lenient, *text);
  return header && header->padded;
}

// Releases before 0.3.0 did not trim under a header with spaces before its quotes.
bool trims_a_key_anew(const Schema& schema, ReadOptions options, std::string_view start) {
  const auto is_text = [&](ColumnId column) { return schema.find(column)->type == ColumnType::string; };
  if (!std::ranges::any_of(schema.primary_key, is_text) || !is_padded(schema, options, start)) return false;
  options.quoted_names_pad = false;
  return !is_padded(schema, options, start);
}

}  // namespace

std::vector<OtherReading> other_readings(const Schema& schema, Format format, const ReadOptions& options,
                                         std::string_view start) {
  std::vector<OtherReading> readings{{options}};
  const auto add = [&readings](bool differs, std::string_view advice, auto undo) {
    for (std::size_t at = 0, count = readings.size(); differs && at < count; ++at) {
      OtherReading reading = readings[at];
      undo(reading.options);
      reading.advice += fmt::format("{}{}", at == 0 ? "" : " and ", advice);
      readings.push_back(std::move(reading));
    }
  };
  const bool numbered = numbering_columns(schema).has_value();
  const bool csv = format == Format::csv;
  add(numbered && !options.folders.empty(), "folders=ignore", [](ReadOptions& old) { old.folders.clear(); });
  const auto is_made_null = [&](const auto& folder) { return folder.second && means_null(folder.second, options); };
  add(numbered && std::ranges::any_of(options.folders, is_made_null), "null_folders=keep",
      [](ReadOptions& old) { old.keep_null_folders = true; });
  add(numbered && csv && options.backslashes == Backslashes::escape, "backslashes=text",
      [](ReadOptions& old) { old.backslashes = Backslashes::text; });
  add(numbered && csv && options.space_rows == SpaceRows::keep, "space_rows=skip",
      [](ReadOptions& old) { old.space_rows = SpaceRows::skip; });
  // A file that has grown may need these for its new rows alone. Without them, the reading ends at such a row.
  add(numbered && options.timezone.value_or(absl::UTCTimeZone()) != absl::UTCTimeZone(), "timezone=UTC",
      [](ReadOptions& old) { old.timezone.reset(); });
  add(numbered && csv && options.quotes == Quotes::text, "quotes=enclose",
      [](ReadOptions& old) { old.quotes = Quotes::enclose; });
  add(numbered && options.decimal_mark == ',', "decimal_mark=point", [](ReadOptions& old) { old.decimal_mark = '.'; });
  add(csv && options.spaces == Spaces::keep &&
          (numbered ? is_padded(schema, options, start) : trims_a_key_anew(schema, options, start)),
      "spaces=untrimmed", [](ReadOptions& old) { old.spaces = Spaces::untrimmed; });
  readings.erase(readings.begin());
  return readings;
}

}  // namespace th
