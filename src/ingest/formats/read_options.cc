#include "ingest/formats/read_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "base/contains.h"
#include "base/hash.h"
#include "ingest/formats/bad_input.h"
#include "ingest/formats/timestamps.h"

namespace th {
namespace {

constexpr std::array<ReadOptionName, 19> kNames{{
    {"delimiter", "comma|semicolon|tab|pipe", "What separates fields (default: found from the header)"},
    {"quotes", "enclose|text", "Whether quotes enclose fields, or are characters like any other"},
    {"decimal_mark", "point|comma", "Settles 1,234 and 1.234"},
    {"date_order", "dmy|mdy|ymd", "Settles 03/04/2026 and 03/04/26"},
    {"century_start", "YEAR", "The first year that two digits can mean: with 1950, 50 is 1950 and 49 is 2049"},
    {"timezone", "UTC|+05:30|Europe/Paris", "The zone of times without an offset"},
    {"epoch", "s|ms|us|ns", "What numbers in timestamp columns count since 1970"},
    {"nanoseconds", "reject|truncate", "For times finer than a microsecond"},
    {"null", "TEXT", "Unquoted text that stands for no value, such as NA"},
    {"null_folders", "null|keep|nan", "Whether that text, or nan, stands for no value in a folder such as country=NA/"},
    {"spaces", "keep|trim|untrimmed", "Around unquoted text; keep goes by the header"},
    {"space_rows", "reject|skip|keep", "For a line with nothing but spaces in its fields"},
    {"unknown_columns", "reject|ignore", "For columns that the table lacks"},
    {"backslashes", "text|escape", "Whether \\n and \\\\ between tabs are escapes, as in a database's text format"},
    {"apostrophes", "keep|strip", "For one at the start of a text of CSV, which keeps a spreadsheet from running it"},
    {"near_1970", "reject|keep", "For counts within three years of 1970, which mostly have another unit"},
    {"totals", "reject|keep", "For a row that looks like the total of those above it"},
    {"headers", "reject|keep", "For a row that repeats the header"},
    {"source", "NAME", "What the table knows these rows by (default: the file's absolute path)"},
}};

template <class Target, class Choice>
bool choose(Target& target, std::string_view value,
            std::initializer_list<std::pair<std::string_view, Choice>> choices) {
  const auto* found = std::ranges::find(choices, value, &std::pair<std::string_view, Choice>::first);
  if (found != choices.end()) target = found->second;
  return found != choices.end();
}

std::optional<absl::TimeZone> parse_zone(std::string name, ZoneFinder* find_zone) {
  std::ranges::replace(name, ' ', '+');  // As it was typed into a query.
  if (const auto offset_s = parse_offset(name)) return absl::FixedTimeZone(*offset_s);
  return find_zone != nullptr ? find_zone(name) : std::nullopt;
}

std::string without_percent_escapes(std::string_view text) {
  std::string plain;
  for (; !text.empty(); text.remove_prefix(1)) {
    std::array<std::uint8_t, 1> byte{};
    const bool escaped = text[0] == '%' && from_hex(text.substr(1, 2), byte);
    plain += escaped ? static_cast<char>(byte[0]) : text[0];
    if (escaped) text.remove_prefix(2);
  }
  return plain;
}

bool parse_place(const std::string& text, SourcePlace& place) {
  const std::vector<std::string> parts = absl::StrSplit(text, '.');
  return parts.size() == 4 && absl::SimpleAtoi(parts[0], &place.name_hash) &&
         absl::SimpleAtoi(parts[1], &place.ticket.id) && absl::SimpleAtoi(parts[2], &place.ticket.generation) &&
         absl::SimpleAtoi(parts[3], &place.after);
}

// What `load` tells a node of the file that a piece is from.
bool set_of_piece(ReadOptions& options, const std::string& name, const std::string& value) {
  if (name == "skipped_lines") return options.piece = absl::SimpleAtoi(value, &options.skipped_lines);
  if (name == "place") return parse_place(value, options.place.emplace());
  if (name == "sum_of_times") return absl::SimpleAtoi(value, &options.sum_of_times.emplace());
  if (name == "folders") options.folders = folder_values(value);
  return name == "folders" && !options.folders.empty() && options.folders.size() <= kMaxColumns;
}

bool set(ReadOptions& options, const std::string& name, const std::string& value, ZoneFinder* find_zone) {
  if (name == "delimiter") {
    return choose<char, char>(options.delimiter, value,
                              {{"comma", ','},
                               {"semicolon", ';'},
                               {"tab", '\t'},
                               {"pipe", '|'},
                               {",", ','},
                               {";", ';'},
                               {"\t", '\t'},
                               {"|", '|'}});
  }
  if (name == "decimal_mark")
    return choose<char, char>(options.decimal_mark, value, {{"point", '.'}, {"comma", ','}, {".", '.'}, {",", ','}});
  if (name == "date_order") {
    return choose<DateOrder, DateOrder>(
        options.date_order, value,
        {{"dmy", DateOrder::day_first}, {"mdy", DateOrder::month_first}, {"ymd", DateOrder::year_first}});
  }
  if (name == "century_start") {
    int& year = options.century_start.emplace();
    return absl::SimpleAtoi(value, &year) && year >= 1000 && year <= 9900;  // All hundred have four digits.
  }
  if (name == "quotes")
    return choose<Quotes, Quotes>(options.quotes, value, {{"enclose", Quotes::enclose}, {"text", Quotes::text}});
  if (name == "backslashes") {
    return choose<Backslashes, Backslashes>(options.backslashes, value,
                                            {{"text", Backslashes::text}, {"escape", Backslashes::escape}});
  }
  if (name == "near_1970" || name == "totals") {
    return choose<bool, bool>(name == "totals" ? options.keep_totals : options.keep_near_1970, value,
                              {{"reject", false}, {"keep", true}});
  }
  if (name == "headers") return choose<bool, bool>(options.keep_headers, value, {{"reject", false}, {"keep", true}});
  if (name == "apostrophes")
    return choose<bool, bool>(options.strip_apostrophes, value, {{"keep", false}, {"strip", true}});
  if (name == "timezone") return (options.timezone = parse_zone(value, find_zone)).has_value();
  if (name == "epoch")
    return choose<std::optional<int>, int>(options.epoch_exponent, value, {{"s", 6}, {"ms", 3}, {"us", 0}, {"ns", -3}});
  if (name == "nanoseconds")
    return choose<bool, bool>(options.truncate_nanoseconds, value, {{"reject", false}, {"truncate", true}});
  if (name == "spaces") {
    return choose<Spaces, Spaces>(options.spaces, value,
                                  {{"keep", Spaces::keep}, {"trim", Spaces::trim}, {"untrimmed", Spaces::untrimmed}});
  }
  if (name == "space_rows") {
    return choose<SpaceRows, SpaceRows>(
        options.space_rows, value,
        {{"reject", SpaceRows::reject}, {"skip", SpaceRows::skip}, {"keep", SpaceRows::keep}});
  }
  if (name == "unknown_columns")
    return choose<bool, bool>(options.ignore_unknown_columns, value, {{"reject", false}, {"ignore", true}});
  if (name == "null_folders") {
    options.nan_folders = value == "nan";
    return choose<bool, bool>(options.keep_null_folders, value, {{"null", false}, {"keep", true}, {"nan", false}});
  }
  if (name == "null") options.null_text = value;
  if (name == "source") options.source = value;
  return name == "null" || name == "source" || set_of_piece(options, name, value);
}

// `parameters` are those of a Content-Type, in lower case.
Result<> check_charset(const std::string& parameters, std::string_view body) {
  for (std::string parameter : std::vector<std::string>(absl::StrSplit(parameters, ';'))) {
    std::erase_if(parameter, [](char c) { return std::string_view(" \t\"").contains(c); });
    if (!parameter.starts_with("charset=") || parameter == "charset=utf-8" || parameter == "charset=utf8") continue;
    // Some charsets spell other letters in ASCII, after an escape.
    const auto differs = [](unsigned char byte) { return byte >= 0x80 || byte == 0x1b; };
    if (parameter == "charset=utf-7" || std::ranges::any_of(body, differs)) {
      return fail(Code::unsupported_media_type, "charset", "Content-Type has {}; send the rows as UTF-8",
                  quoted_text(parameter));
    }
  }
  return {};
}

}  // namespace

FolderValues folder_values(std::string_view path) {
  FolderValues values;
  for (std::size_t end = 0; (end = path.find('/')) != std::string_view::npos; path.remove_prefix(end + 1)) {
    const std::size_t sign = path.substr(0, end).find('=');
    if (sign == 0 || sign == std::string_view::npos) continue;
    const std::string_view value = path.substr(sign + 1, end - sign - 1);
    values[without_percent_escapes(path.substr(0, sign))] =
        value == kNullFolder ? std::nullopt : std::optional(without_percent_escapes(value));
  }
  return values;
}

std::string spell_place(const SourcePlace& place) {
  return fmt::format("{}.{}.{}.{}", place.name_hash, place.ticket.id, place.ticket.generation, place.after);
}

void read_as_before(ReadOptions& options) {
  if (!options.null_text) options.null_text = "";
  if (options.quotes == Quotes::unknown) options.quotes = Quotes::enclose;
  options.backslashes = Backslashes::text;
  options.space_rows = SpaceRows::skip;
  options.keep_near_1970 = options.keep_totals = options.keep_headers = options.twins_are_unknown = true;
  options.any_year_or_digits = options.any_title = options.keep_null_folders = true;
  options.quoted_names_pad = false;
}

bool means_null(const std::optional<std::string>& folder_value, const ReadOptions& options) {
  if (!folder_value) return true;
  if (options.keep_null_folders || folder_value->empty()) return false;
  return options.nan_folders ? folder_value == "nan" : folder_value == options.null_text;
}

bool is_key_or_version(const Schema& schema, const Column& column) {
  return contains(schema.primary_key, column.id) || column.id == schema.version_by;
}

bool is_needed(const Schema& schema, const Column& column, const ReadOptions& options) {
  return options.partial_rows ? contains(schema.primary_key, column.id) : !column.nullable;
}

std::span<const ReadOptionName> read_option_names() { return kNames; }

Result<ReadOptions> parse_read_options(const std::map<std::string, std::string>& options, ZoneFinder* find_zone) {
  ReadOptions parsed;
  for (const auto& [name, value] : options) {
    if (set(parsed, name, value, find_zone)) continue;
    const auto* known = std::ranges::find(kNames, std::string_view(name), &ReadOptionName::name);
    if (known == kNames.end()) return fail(Code::bad_request, "bad_option", "there is no option {}", quoted_text(name));
    return fail(Code::bad_request, "bad_option", "{} cannot be {}; it takes {}", name, quoted_text(value),
                known->values);
  }
  return parsed;
}

Result<Format> format_of(std::string_view content_type, std::string_view body) {
  TH_TRY(check_charset(absl::AsciiStrToLower(std::string(content_type)), body));
  std::string type(trimmed(content_type.substr(0, content_type.find(';'))));
  absl::AsciiStrToLower(&type);
  if (type == "text/csv" || type == "application/csv" || type == "text/tab-separated-values") return Format::csv;
  for (const char* name : {"json", "x-ndjson", "ndjson", "jsonl", "x-jsonlines"}) {
    if (type == std::string("application/") + name) return Format::json;
  }
  return fail(Code::unsupported_media_type, "content_type",
              "Content-Type is {}; rows must be text/csv, application/x-ndjson or application/json", quoted_text(type));
}

}  // namespace th
