#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <unistd.h>

#include <algorithm>

#include "cli/load/input.h"
#include "cli/parquet_tool.h"
#include "ingest/formats/bad_input.h"
#include "ingest/formats/column_names.h"
#include "ingest/formats/json_fields.h"

namespace th::load {
namespace {

std::unexpected<Error> unreadable(std::string_view cause) {
  return fail(Code::bad_request, "damaged", "the Parquet file cannot be read: {}", cause);
}

// The output of one run of the converter.
class Converter final : public Stream {
 public:
  static Result<std::unique_ptr<Converter>> start(int file, const std::vector<std::string>& arguments, double lines) {
    Pipe pipe = TH_TRY(Pipe::make());
    auto converter = std::make_unique<Converter>(std::move(pipe.reader), lines);
    TH_TRY(converter->tool_.start(arguments, file, pipe.writer.get()));
    return converter;
  }

  Converter(Descriptor output, double lines) : output_(std::move(output)), expected_lines_(std::max(lines, 1.0)) {}

  Result<std::size_t> read_some(std::span<char> buffer) override {
    const ssize_t size = TEMP_FAILURE_RETRY(::read(output_.get(), buffer.data(), buffer.size()));
    if (size < 0) return system_failure("read", "it", errno);
    if (const auto cause = size == 0 ? tool_.finish() : std::nullopt)
      return cause->starts_with("row ") ? bad_value("{}", *cause) : unreadable(*cause);
    lines_ += std::ranges::count(buffer.first(static_cast<std::size_t>(size)), '\n');
    return static_cast<std::size_t>(size);
  }

  std::optional<double> progress() const override { return static_cast<double>(lines_) / expected_lines_; }

 private:
  Descriptor output_;
  ParquetTool tool_;
  double expected_lines_;
  std::int64_t lines_ = 0;
};

// The converter's word for what a column of the table makes of values.
std::string target_of(const Column& column) {
  using enum ColumnType;
  if (column.type == string) return "text";
  if (column.type == float64) return "float64";
  return column.type == timestamp || column.type == boolean ? "other" : std::to_string(column.scale);
}

// The converter's word for what a Delta table says of a column's times. Nothing if it lacks the column.
std::optional<std::string> clock_of(const ParquetOptions& parquet, std::string_view name) {
  if (parquet.logged_types == nullptr || parquet.logged_types->empty()) return "";
  const auto type = parquet.logged_types->find(absl::AsciiStrToLower(std::string(name)));
  if (type == parquet.logged_types->end()) return std::nullopt;
  return type->second == "timestamp" ? "instant:" : type->second == "timestamp_ntz" ? "local:" : "";
}

}  // namespace

Result<Input> convert_parquet(int descriptor, const Schema* table, ParquetOptions parquet) {
  const Bytes description = TH_TRY(TH_TRY(Converter::start(descriptor, {}, 0))->read(kMaxRowBytes));
  const std::size_t line_end = description.find('\n');
  double rows = 0;
  if (line_end == Bytes::npos || !absl::SimpleAtod(description.substr(0, line_end), &rows))
    return unreadable("its converter does not describe it");

  Input input{.parquet = true};
  const auto names = table != nullptr ? std::optional<ColumnNames>(*table) : std::nullopt;
  std::vector<std::string> targets;
  JsonFields parser;
  for (const JsonField& field : TH_TRY(parser.parse(std::string_view(description).substr(line_end + 1), 1))) {
    const std::optional<std::string> clock = clock_of(parquet, field.name);
    if (clock) input.declared.emplace(field.name, field.text);
    const std::optional<std::size_t> at = names ? names->find(field.name) : std::nullopt;
    targets.push_back(!clock ? "hidden"
                             : *clock + (at      ? target_of(table->columns[*at])
                                         : names ? "unread"
                                                 : "unknown"));
  }
  if (targets.empty()) return unreadable("it has no columns");
  targets.emplace_back(parquet.nan_is_null ? "nan-is-null" : parquet.nan_is_text ? "nan-is-text" : "nan-is-nan");
  input.text = TH_TRY(Converter::start(descriptor, targets, rows));
  return input;
}

Result<std::unique_ptr<Stream>> convert_nested(int descriptor, std::vector<std::string> paths) {
  paths.insert(paths.begin(), "nested");
  return Converter::start(descriptor, paths, 0);
}

}  // namespace th::load
