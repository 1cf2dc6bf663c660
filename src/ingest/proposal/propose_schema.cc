#include "ingest/proposal/propose_schema.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/contains.h"
#include "ingest/formats/bad_input.h"
#include "ingest/formats/csv_header.h"
#include "ingest/formats/encoding.h"
#include "ingest/formats/json_records.h"
#include "ingest/formats/numbers.h"
#include "ingest/formats/row_numbers.h"
#include "tallyhost/abi/chunk.h"

namespace th {
namespace {

using Written = ColumnProfile::Written;

// A column whose first values repeat more often than this would fill only a few hundred partitions.
constexpr std::size_t kMostRowsPerValue = 100;

// The header is the first line that is as wide as most lines, under the delimiter that makes the most fields agree.
Result<std::pair<char, std::size_t>> guess_layout(std::string_view text, const ReadOptions& options) {
  const char given = options.delimiter;
  std::pair<char, std::size_t> best{given != 0 ? given : ',', 1};
  std::size_t best_score = 0;
  bool mostly_undivided = false;
  for (const char delimiter : given != 0 ? std::string_view(&given, 1) : kDelimiters) {
    std::map<std::size_t, std::size_t> lines_by_width;
    for (CsvRecords records(text, delimiter, options.quotes == Quotes::text ? Quotes::text : Quotes::enclose);
         records.line() < 2 * kMaxHeaderLine && records.next().value_or(false);) {
      const std::size_t width = records.fields().size();
      const std::size_t score = records.blank() ? 0 : ++lines_by_width[width] * (width - 1);
      if (score > best_score) best = {delimiter, width};
      best_score = std::max(best_score, score);
    }
    if (best.first == delimiter) mostly_undivided = lines_by_width[1] > lines_by_width[best.second];
  }
  if (mostly_undivided && given == 0) {
    return at_place(1, "",
                    ambiguous("most lines have no {}, so the file could have one column, or several below a title; "
                              "set delimiter=comma, semicolon, tab or pipe: for one column, one that it lacks",
                              quoted_text({&best.first, 1})));
  }
  return best;
}

std::string column_name(std::string_view written) {
  std::string name(trimmed(written));
  absl::AsciiStrToLower(&name);
  std::ranges::replace_if(name, [](char c) { return c == ' ' || c == '-'; }, '_');
  return name;
}

bool is_id(std::string_view name) {
  return name == "id" || name == "uuid" || name.ends_with("_id") || name.ends_with("Id") || name.ends_with("ID");
}

// An error is the end of what can be taken for now if more bytes may mend it.
bool awaits_more(const Error& error, bool last) { return !last && error.reason == "unfinished"; }

ColumnId add_key_column(Schema& schema, std::string_view name) {
  if (const Column* there = schema.find(name)) return there->id;
  const ColumnId id(static_cast<std::uint32_t>(schema.columns.size() + 1));
  return schema.columns.emplace_back(Column{.id = id, .name = std::string(name)}).id;
}

}  // namespace

Result<> SchemaProposer::add_file(Format format, const DeclaredTypes& declared, ReadMore read_more) {
  File file{declared};
  const Bytes start = TH_TRY(read_more());
  Bytes pending(TH_TRY(text_of(start)));
  if (format == Format::csv) std::tie(file.delimiter, file.width) = TH_TRY(guess_layout(pending, options_));
  ++files_;
  rows_before_file_ = rows_;
  semicolons_ = semicolons_ || file.delimiter == ';';
  for (bool last = false; !last;) {
    const Bytes more = TH_TRY(read_more());
    last = more.empty();
    pending.erase(0, TH_TRY(format == Format::csv ? take_csv(file, pending, last) : take_json(file, pending, last)));
    if (pending.size() > 2 * kMaxRowBytes) return at_place(file.line, "", row_too_long());
    pending += more;
  }
  return {};
}

Result<std::string> SchemaProposer::add_folders(const FolderValues& folders) {
  const DeclaredTypes undeclared;
  std::string added;
  for (const auto& [written, text] : folders) {
    const std::string name = column_name(written);
    const auto in_file = [&](const Seen& seen) { return seen.last_file == files_ && column_name(seen.name) == name; };
    if (std::ranges::any_of(columns_, in_file)) continue;
    Seen& column = columns_[TH_TRY(column_named(File{undeclared}, name))];
    for (std::uint64_t row = rows_before_file_; row < rows_ && !means_null(text, options_); ++row)
      add_value(column, text.value_or(""), Written::csv_field);
    added = name;
  }
  return added;
}

Result<std::size_t> SchemaProposer::take_csv(File& file, std::string_view text, bool last) {
  // A line that is cut short could seem to be wrong, and a CR may be half of a line's end.
  if (!last) text = text.substr(0, text.find_last_of("\r\n") + 1);
  CsvRecords records(text, file.delimiter, options_.quotes, file.line);
  for (std::size_t taken = 0;; taken = records.offset(), file.line = records.next_line()) {
    const Result<bool> more = records.next();
    if (!more && !awaits_more(more.error(), last)) return std::unexpected(more.error());
    if (!more.value_or(false) || (!last && records.offset() == text.size())) return taken;
    if (records.blank()) continue;
    if (records.fields().size() != file.width) {
      file.width_above = records.fields().size();
    } else if (file.columns.empty()) {
      TH_TRY(take_header(file, records));
    } else {
      take_row(file, records.fields());
    }
  }
}

Result<> SchemaProposer::take_header(File& file, const CsvRecords& records) {
  const auto fields = records.fields();
  const auto named = std::ranges::count_if(fields, [](const CsvField& field) { return !field.text.empty(); });
  // A title, padded by a spreadsheet. A header may lack the name of an index column before its only other one.
  if (static_cast<std::size_t>(named) * 2 <= fields.size() && (fields.size() > 2 || fields.back().text.empty()))
    return {};
  // Some writers leave the row labels out of the header, or end only the header or only the rows with a delimiter.
  const auto unlike_a_name = [](const CsvField& field) { return parse_numeral(trimmed(field.text), '.').has_value(); };
  if (file.width_above > 1 && file.width_above + 1 >= file.width &&
      (fields.back().text.empty() || std::ranges::any_of(fields, unlike_a_name))) {
    return at_place(records.line(), "",
                    bad_value("the header has {} fields but this row has {}", file.width_above, file.width));
  }
  for (const CsvField& field : fields) {
    TH_TRY(check_name(field.text, records.line()));
    const std::string name = column_name(field.text);
    const auto column = name.empty() ? std::nullopt : std::optional(TH_TRY(column_named(file, name)));
    if (column && contains(file.columns, column))
      return at_place(records.line(), quoted_text(name), bad_value("the header names it twice"));
    file.columns.push_back(column);
  }
  return {};
}

void SchemaProposer::take_row(const File& file, std::span<const CsvField> fields) {
  ++rows_;
  for (std::size_t at = 0; at < fields.size(); ++at) {
    const std::string_view cell = trimmed(fields[at].text);
    const bool null_word = options_.null_text ? cell == options_.null_text : usually_means_null(cell);
    if (const auto column = file.columns[at]; column && !cell.empty() && (fields[at].quoted || !null_word))
      add_value(columns_[*column], cell, Written::csv_field);
  }
}

// What is left of an array is made to start with a bracket again, in place of the comma before its first object.
Result<std::size_t> SchemaProposer::take_json(File& file, Bytes& text, bool last) {
  JsonFields parser;
  JsonRecords records(text, file.line);
  const bool array = text[text.find_first_not_of(" \t\r\n")] == '[';
  // Each object is taken once the next has been found, so that one is always left to start with.
  std::string_view object;
  while (true) {
    const Result<bool> more = records.next();
    if (!more && !awaits_more(more.error(), last)) return std::unexpected(more.error());
    if (!more.value_or(false) && !last) break;
    if (!object.empty()) TH_TRY(take_object(file, TH_TRY(parser.parse(object, file.line))));
    if (!*more) return text.size();
    object = records.object();
    file.line = records.line();
  }
  if (object.empty()) return 0;
  auto taken = static_cast<std::size_t>(object.data() - text.data());
  if (array) text[--taken] = '[';
  return taken;
}

Result<> SchemaProposer::take_object(const File& file, std::span<const JsonField> fields) {
  using enum JsonField::Kind;
  ++rows_;
  for (std::size_t at = 0; at < fields.size(); ++at) {
    const JsonField& field = fields[at];
    const bool usual = at < columns_.size() && columns_[at].name == field.name && columns_[at].last_file == files_;
    Seen& column = columns_[usual ? at : TH_TRY(column_named(file, field.name))];
    column.nested = column.nested || field.kind == nested;
    column.bare_json = column.bare_json || (field.kind != null && field.kind != string && file.declared.empty() &&
                                            field.text != options_.null_text);
    if (field.kind != null && field.kind != nested && (field.text.empty() || field.text != options_.null_text))
      add_value(column, field.text, field.kind == string ? Written::json_string : Written::json_literal);
  }
  return {};
}

Result<std::size_t> SchemaProposer::column_named(const File& file, std::string_view name) {
  const auto at = static_cast<std::size_t>(std::ranges::find(columns_, name, &Seen::name) - columns_.begin());
  if (at < columns_.size() && columns_[at].last_file == files_) return at;
  if (at == kMaxColumns) return at_place(file.line, "", bad_value("a table may have up to {} columns", kMaxColumns));
  // Any other column that happens not to repeat, such as an amount or a note, would repeat in the next file.
  if (at == columns_.size()) columns_.push_back(Seen{std::string(name), KeyProfile(at == 0 || is_id(name))});
  Seen& column = columns_[at];
  column.last_file = files_;
  const auto declared = file.declared.find(column.name);
  column.declared.insert(declared != file.declared.end() ? declared->second : "");
  return at;
}

void SchemaProposer::add_value(Seen& column, std::string_view text, Written written) {
  ++column.values;
  column.too_long = column.too_long || text.size() > abi::kMaxStringBytes;
  column.profile.add(text, written, options_);
  column.key.add(trimmed(text), key_room_);
}

// A declared type holds only if every file declares it. `usual_mark` is zero unless the columns differ in their marks.
Result<Column> SchemaProposer::type_of(const Seen& seen, char usual_mark) {
  Column column = seen.profile.guess();
  if (seen.declared.size() == 1 && !seen.declared.contains("")) {
    column = seen.profile.keep(*seen.declared.begin());
  } else if (seen.declared.contains("string") ||
             (usual_mark != 0 && !seen.bare_json && seen.profile.has_mark(usual_mark == '.' ? ',' : '.'))) {
    column = {.type = ColumnType::string};
  }
  if (column.type == ColumnType::string && seen.too_long)
    return bad_value("column {} has a text of over {} bytes, which no table holds", seen.name, abi::kMaxStringBytes);
  if (column.type == ColumnType::string && seen.bare_json)
    return bad_value("only a string holds all values of column {}, but some are not in quotes; quote them", seen.name);
  return column;
}

// The partition column is an id that repeats and has many values. The primary key adds a column that never repeats, or
// failing that, the numbers of the rows.
void SchemaProposer::choose_keys(Schema& schema) {
  ColumnId unique;
  ColumnId varied;
  std::size_t most_variety = 1;
  for (const Column& column : schema.columns) {
    using enum ColumnType;
    if (column.nullable) continue;
    if (column.type == timestamp && !schema.order_by) schema.order_by = column.id;
    if (column.type != int64 && column.type != int32 && column.type != string) continue;
    KeyProfile& key = columns_[column.id.value - 1].key;
    const std::size_t variety = key.variety();
    if (!varied && variety * kMostRowsPerValue >= std::min(rows_, KeyProfile::kFirstValues)) varied = column.id;
    if (!unique && (column.type == string || key.plain_integers()) && key.unique()) unique = column.id;
    if (is_id(column.name) && column.id != unique && variety > most_variety) {
      schema.partition_by = column.id;
      most_variety = variety;
    }
  }
  const std::vector<ColumnId> identity =
      unique ? std::vector{unique}
             : std::vector{add_key_column(schema, kRowColumn), add_key_column(schema, kDigestColumn)};
  if (!schema.partition_by) schema.partition_by = !unique && varied ? varied : identity.back();
  schema.primary_key = {schema.partition_by};
  std::ranges::remove_copy(identity, std::back_inserter(schema.primary_key), schema.partition_by);
}

Result<Schema> SchemaProposer::finish() {
  if (rows_ == 0) return fail(Code::bad_request, "no_rows", "there are no rows to guess from");
  std::erase_if(columns_, [](const Seen& seen) { return seen.nested; });
  if (columns_.empty()) return fail(Code::bad_request, "no_columns", "no column has values that a table can hold");
  // One writer has one decimal mark. With the other, 12,47 is a list and 4000.1 an account.
  const char expected = semicolons_ ? ',' : '.';
  const bool marked = std::ranges::any_of(columns_, [&](const Seen& seen) { return seen.profile.has_mark(expected); });
  Schema schema;
  for (const Seen& seen : columns_) {
    Column& column = schema.columns.emplace_back(TH_TRY(type_of(seen, marked ? expected : '\0')));
    column.id = ColumnId(static_cast<std::uint32_t>(schema.columns.size()));
    column.name = seen.name;
    column.nullable = seen.values < rows_;
  }
  choose_keys(schema);
  TH_TRY(validate(schema));
  return schema;
}

}  // namespace th
