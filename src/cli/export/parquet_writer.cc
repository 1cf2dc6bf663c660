// Has tallyhost-parquet write a file. tools/parquet/writing.h describes what it is sent.

#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>
#include <unistd.h>

#include "cli/export/file_writers.h"
#include "cli/parquet_tool.h"

namespace th::exports {
namespace {

template <class T>
Result<> send(const Descriptor& pipe, const std::vector<T>& values) {
  const std::uint64_t count = values.size();
  TH_TRY(write_fully(pipe, {reinterpret_cast<const char*>(&count), sizeof count}, "a pipe"));
  return write_fully(pipe, {reinterpret_cast<const char*>(values.data()), count * sizeof(T)}, "a pipe");
}

Result<> send_column(const Descriptor& pipe, rows::ColumnValues column, ColumnType type) {
  std::vector<std::int16_t> present;
  if (!column.nulls.empty()) {
    std::size_t kept = 0;
    for (std::size_t row = 0; row < column.nulls.size(); ++row) {
      present.push_back(column.nulls[row] == 0 ? 1 : 0);
      if (present.back() != 0) column.numbers[kept++] = column.numbers[row];
    }
    column.numbers.resize(kept);
  }
  if (type == ColumnType::float64) {
    for (std::int64_t& number : column.numbers) number = rows::flip_float_bits(number);
  }
  TH_TRY(send(pipe, present));
  TH_TRY(send(pipe, column.numbers));
  if (type != ColumnType::string) return {};
  std::vector<std::uint32_t> lengths;
  std::vector<char> texts;
  for (const std::string_view text : column.texts) {
    lengths.push_back(static_cast<std::uint32_t>(text.size()));
    texts.insert(texts.end(), text.begin(), text.end());
  }
  TH_TRY(send(pipe, lengths));
  return send(pipe, texts);
}

Result<> send_parts(const Descriptor& pipe, const Schema& schema, std::span<const PackedRows> parts) {
  for (const PackedRows& part : parts) {
    std::vector<rows::ColumnValues> columns = TH_TRY(part.unpack(schema));
    for (std::size_t at = 0; at < columns.size(); ++at)
      TH_TRY(send_column(pipe, std::move(columns[at]), schema.columns[at].type));
  }
  return {};
}

}  // namespace

Result<> write_parquet(const Schema& schema, std::span<const PackedRows> parts, TakeFile take) {
  std::vector<std::string> arguments{"write"};
  for (const Column& column : schema.columns) {
    arguments.insert(arguments.end(), {column.name, type_name(column.type), std::to_string(column.precision),
                                       std::to_string(column.scale), column.nullable ? "nullable" : "required"});
  }
  const Descriptor file(memfd_create("parquet", MFD_CLOEXEC));
  if (!file) return system_failure("make", "a file in memory", errno);
  Pipe pipe = TH_TRY(Pipe::make());
  ParquetTool tool;
  TH_TRY(tool.start(arguments, auto(std::move(pipe.reader)).get(), file.get()));
  const Result<> sent = send_parts(auto(std::move(pipe.writer)), schema, parts);
  if (const std::optional<std::string> complaint = tool.finish())
    return fail(Code::failed, "parquet", "a Parquet file cannot be written: {}", *complaint);
  TH_TRY(sent);

  const auto size_bytes = static_cast<std::size_t>(lseek(file.get(), 0, SEEK_END));
  void* const content = mmap(nullptr, size_bytes, PROT_READ, MAP_SHARED | MAP_POPULATE, file.get(), 0);
  if (content == MAP_FAILED) return system_failure("read", "a file in memory", errno);
  const absl::Cleanup unmap = [&] { munmap(content, size_bytes); };
  std::uint64_t count = 0;
  for (const PackedRows& part : parts) count += part.rows;
  return take({static_cast<const char*>(content), size_bytes}, count);
}

}  // namespace th::exports
