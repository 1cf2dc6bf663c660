#include "ingest/propose_schema.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>

#include "base/hash.h"
#include "ingest/bad_input.h"
#include "ingest/cells.h"
#include "ingest/csv_header.h"
#include "ingest/csv_records.h"
#include "ingest/json_fields.h"
#include "ingest/json_records.h"
#include "ingest/read_rows.h"

namespace th {
namespace {

struct Sample {
  struct Values {
    std::string name;
    std::vector<std::string> texts;  // Without the nulls.
  };
  std::vector<Values> columns;
  std::size_t rows = 0;
};

// The header is the first line that is as wide as most lines, under the delimiter that makes the most fields agree.
std::pair<char, std::size_t> guess_layout(std::string_view text, char given) {
  std::pair<char, std::size_t> best{given != 0 ? given : ',', 1};
  std::size_t best_score = 0;
  for (const char delimiter : given != 0 ? std::string_view(&given, 1) : kDelimiters) {
    std::map<std::size_t, std::size_t> lines_by_width;
    for (CsvRecords records(text, delimiter); records.line() < 2 * kMaxHeaderLine && records.next().value_or(false);) {
      const std::size_t width = records.fields().size();
      const std::size_t score = records.blank() ? 0 : ++lines_by_width[width] * (width - 1);
      if (score > best_score) best = {delimiter, width};
      best_score = std::max(best_score, score);
    }
  }
  return best;
}

std::string column_name(std::string_view written) {
  std::string name(trimmed(written));
  absl::AsciiStrToLower(&name);
  std::ranges::replace_if(name, [](char c) { return c == ' ' || c == '-'; }, '_');
  return name;
}

Result<Sample> sample_csv(std::string_view text, const ReadOptions& options, bool whole) {
  const auto [delimiter, width] = guess_layout(text, options.delimiter);
  Sample sample;
  for (CsvRecords records(text, delimiter);
       records.next().value_or(false) && (whole || records.offset() < text.size());) {
    const auto fields = records.fields();
    if (fields.size() != width || records.blank()) continue;
    if (sample.columns.empty()) {
      const auto named = std::ranges::count_if(fields, [](const CsvField& field) { return !field.text.empty(); });
      if (static_cast<std::size_t>(named) * 2 <= width) continue;  // A title, padded by a spreadsheet.
      for (const CsvField& field : fields) sample.columns.push_back({column_name(field.text)});
      continue;
    }
    ++sample.rows;
    for (std::size_t at = 0; at < width; ++at) {
      const std::string_view cell = trimmed(fields[at].text);
      if (!cell.empty() && cell != options.null_text && !usually_means_null(cell))
        sample.columns[at].texts.emplace_back(cell);
    }
  }
  std::erase_if(sample.columns, [](const Sample::Values& column) { return column.name.empty(); });
  return sample;
}

Result<Sample> sample_json(std::string_view text, bool whole) {
  Sample sample;
  JsonFields parser;
  for (JsonRecords records(text);; ++sample.rows) {
    const Result<bool> more = records.next();
    if (!more && (whole || more.error().reason != "unfinished")) return std::unexpected(more.error());
    if (!more.value_or(false)) return sample;
    for (const JsonField& field : TH_TRY(parser.parse(records.object(), records.line()))) {
      if (field.kind == JsonField::Kind::nested || sample.columns.size() > kMaxColumns) continue;
      auto column = std::ranges::find(sample.columns, field.name, &Sample::Values::name);
      if (column == sample.columns.end()) column = sample.columns.insert(column, {std::string(field.name)});
      if (field.kind != JsonField::Kind::null) column->texts.emplace_back(field.text);
    }
  }
}

// Such as 007 or +4420: as a number it would lose something.
bool is_code(std::string_view text) {
  return text.size() > 1 && (text[0] == '0' || text[0] == '+') &&
         text.find_first_not_of("0123456789", 1) == std::string_view::npos;
}

Column guess_type(const Sample::Values& values, ReadOptions options) {
  using enum ColumnType;
  // Which reading is meant makes no difference to the type; the load will ask.
  if (!options.timezone) options.timezone = absl::UTCTimeZone();
  options.truncate_nanoseconds = true;
  options.epoch_exponent.reset();
  const auto fits = [&](const Column& column) {
    CellReader reader(options);
    return std::ranges::all_of(values.texts, [&](const std::string& text) {
      const Result<Value> value = reader.read(column, text);
      if (value || value.error().reason != "ambiguous") return value.has_value();
      return column.type == timestamp ? text.find_first_of("/-", 1) != std::string::npos
                                      : column.type == float64 || column.scale >= 3;
    });
  };
  const auto any = [&](auto test) { return std::ranges::any_of(values.texts, test); };
  if (values.texts.empty() || any(is_code)) return {.type = string};
  const bool marks = any([](const std::string& text) { return text.contains('.') || text.contains(','); });
  if (const Column whole{.type = int64}; !marks && fits(whole)) return whole;
  for (const Column& column :
       {Column{.type = boolean}, Column{.type = timestamp}, Column{.type = decimal, .precision = 18, .scale = 2},
        Column{.type = decimal, .precision = 18, .scale = 4}, Column{.type = float64}}) {
    if ((marks || column.type != float64) && fits(column)) return column;
  }
  return {.type = string};
}

std::size_t distinct(const Sample::Values& values) {
  absl::flat_hash_set<std::uint64_t> seen;
  for (const std::string& text : values.texts) seen.insert(checksum(text));
  return seen.size();
}

// The partition column is an id that repeats and has many values. The primary key adds a column that never repeats, or
// failing that, all that it can.
Result<> guess_keys(const Sample& sample, Schema& schema) {
  std::vector<ColumnId> usable;
  ColumnId unique;
  std::size_t most_values = 1;
  for (const Column& column : schema.columns) {
    if (column.nullable || column.type == ColumnType::float64) continue;
    usable.push_back(column.id);
    if (column.type == ColumnType::timestamp && !schema.order_by) schema.order_by = column.id;
    if (column.type != ColumnType::int64 && column.type != ColumnType::string) continue;
    const std::size_t values = distinct(sample.columns[column.id.value - 1]);
    if (values == sample.rows && !unique) unique = column.id;
    const bool is_id = column.name.ends_with("_id") || column.name.ends_with("Id");
    if (is_id && column.id != unique && values > most_values) {
      schema.partition_by = column.id;
      most_values = values;
    }
  }
  if (usable.empty()) return fail(Code::bad_request, "no_key", "no column can be a key: each has nulls or floats");
  if (!schema.partition_by) schema.partition_by = unique ? unique : usable.front();
  schema.primary_key = {schema.partition_by};
  for (const ColumnId id : unique ? std::vector{unique} : usable) {
    if (id != schema.partition_by) schema.primary_key.push_back(id);
  }
  return {};
}

}  // namespace

Result<Schema> propose_schema(Format format, const ReadOptions& options, std::string_view bytes, bool whole) {
  const std::string_view text = TH_TRY(text_of(bytes));
  const Sample sample = TH_TRY(format == Format::csv ? sample_csv(text, options, whole) : sample_json(text, whole));
  if (sample.rows == 0) return fail(Code::bad_request, "no_rows", "there are no rows to guess from");
  Schema schema;
  for (const Sample::Values& values : sample.columns) {
    Column& column = schema.columns.emplace_back(guess_type(values, options));
    column.id = ColumnId(static_cast<std::uint32_t>(schema.columns.size()));
    column.name = values.name;
    column.nullable = values.texts.size() < sample.rows;
  }
  TH_TRY(guess_keys(sample, schema));
  TH_TRY(validate(schema));
  return schema;
}

}  // namespace th
