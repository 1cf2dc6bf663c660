#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "cli/load/input.h"
#include "ingest/formats/bad_input.h"
#include "ingest/formats/column_names.h"
#include "ingest/formats/json_fields.h"
#include "os/disk/posix_files.h"
#include "os/process/child_process.h"

namespace th::load {
namespace {

namespace fs = std::filesystem;

// A bundle keeps it in a folder of its own, with its libraries.
fs::path find_converter() {
  std::error_code ignored;
  const fs::path folder = fs::read_symlink("/proc/self/exe", ignored).parent_path();
  const fs::path bundled = folder.parent_path() / "parquet/bin/tallyhost-parquet";
  return fs::exists(bundled, ignored) ? bundled : folder / "tallyhost-parquet";
}

std::unexpected<Error> unreadable(std::string_view cause) {
  return fail(Code::bad_request, "damaged", "the Parquet file cannot be read: {}", cause);
}

// The output of one run of the converter.
class Converter final : public Stream {
 public:
  static Result<std::unique_ptr<Converter>> start(int file, std::vector<std::string> arguments, double lines) {
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC) != 0) return system_failure("make", "a pipe", errno);
    const Descriptor input(ends[1]);
    auto converter = std::make_unique<Converter>(Descriptor(ends[0]), lines);
    if (!converter->errors_) return system_failure("make", "a file in memory", errno);
    fcntl(ends[0], F_SETPIPE_SZ, static_cast<int>(1_MiB));
    arguments.insert(arguments.begin(), find_converter());
    converter->child_ = TH_TRY(
        start_child(std::move(arguments), {.input = file, .output = input.get(), .errors = converter->errors_.get()}));
    return converter;
  }

  Converter(Descriptor output, double lines) : output_(std::move(output)), expected_lines_(std::max(lines, 1.0)) {}
  Converter(const Converter&) = delete;
  ~Converter() override {
    if (child_ == 0) return;
    kill(child_, SIGKILL);
    await_child(child_);
  }

  Result<std::size_t> read_some(std::span<char> buffer) override {
    const ssize_t size = TEMP_FAILURE_RETRY(::read(output_.get(), buffer.data(), buffer.size()));
    if (size < 0) return system_failure("read", "it", errno);
    if (size == 0 && child_ != 0 && await_child(std::exchange(child_, 0)) != 0) return failure();
    lines_ += std::ranges::count(buffer.first(static_cast<std::size_t>(size)), '\n');
    return static_cast<std::size_t>(size);
  }

  std::optional<double> progress() const override { return static_cast<double>(lines_) / expected_lines_; }

 private:
  std::unexpected<Error> failure() const {
    std::string cause(1_KiB, '\0');
    cause.resize(static_cast<std::size_t>(std::max<ssize_t>(pread(errors_.get(), cause.data(), cause.size(), 0), 0)));
    std::ranges::replace_if(cause, absl::ascii_iscntrl, ' ');  // It may quote the file.
    return cause.starts_with("row ") ? bad_value("{}", cause) : unreadable(cause);
  }

  pid_t child_ = 0;
  Descriptor output_;
  Descriptor errors_{memfd_create("errors", MFD_CLOEXEC)};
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
    input.declared.emplace(field.name, field.text);
    const std::optional<std::size_t> at = names ? names->find(field.name) : std::nullopt;
    targets.push_back(at ? target_of(table->columns[*at]) : names ? "unread" : "unknown");
  }
  if (targets.empty()) return unreadable("it has no columns");
  targets.emplace_back(parquet.nan_is_null ? "nan-is-null" : parquet.nan_is_text ? "nan-is-text" : "nan-is-nan");
  input.text = TH_TRY(Converter::start(descriptor, std::move(targets), rows));
  return input;
}

}  // namespace th::load
