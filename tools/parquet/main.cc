// Writes the Parquet file on standard input as NDJSON, one row a line, for `tallyhost load`. Every value is a string,
// which loses nothing. The first line is the number of rows.

#include <arrow/array.h>
#include <arrow/compute/cast.h>
#include <arrow/io/file.h>
#include <arrow/record_batch.h>
#include <parquet/arrow/reader.h>
#include <parquet/file_reader.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <deque>
#include <future>
#include <string>
#include <vector>

namespace {

constexpr std::int64_t kBatchRows = 4096;
constexpr std::size_t kBatchesAhead = 4;

struct TextColumn {
  std::string label;
  std::shared_ptr<arrow::StringArray> texts;  // Null for a list or a struct.
  std::string_view closing = "\"";
};

bool needs_escape(unsigned char byte) { return byte < ' ' || byte == '"' || byte == '\\'; }

void append_escaped(std::string& out, std::string_view text) {
  constexpr std::string_view kHex = "0123456789abcdef";
  if (std::ranges::none_of(text, needs_escape)) return void(out += text);
  for (const unsigned char byte : text) {
    out += needs_escape(byte) ? std::string("\\u00") + kHex[byte / 16] + kHex[byte % 16]
                              : std::string(1, static_cast<char>(byte));
  }
}

arrow::Result<TextColumn> as_text(std::shared_ptr<arrow::Array> values) {
  TextColumn column;
  if (arrow::is_nested(values->type_id())) return column;
  // An instant is stored in UTC, whatever zone it is labelled with, and Arrow spells zoned times very slowly.
  const auto* time = dynamic_cast<const arrow::TimestampType*>(values->type().get());
  if (time != nullptr && !time->timezone().empty()) {
    ARROW_ASSIGN_OR_RAISE(values, values->View(arrow::timestamp(time->unit())));
    column.closing = "Z\"";
  }
  ARROW_ASSIGN_OR_RAISE(values, arrow::compute::Cast(*values, arrow::utf8()));
  column.texts = std::static_pointer_cast<arrow::StringArray>(values);
  return column;
}

arrow::Result<std::string> as_lines(const std::shared_ptr<arrow::RecordBatch>& batch) {
  std::vector<TextColumn> columns;
  for (int at = 0; at < batch->num_columns(); ++at) {
    const auto texts = as_text(batch->column(at));
    if (!texts.ok()) return arrow::Status::Invalid("column ", batch->column_name(at), ": ", texts.status().message());
    std::string& label = columns.emplace_back(*texts).label = at == 0 ? "{\"" : ",\"";
    append_escaped(label, batch->column_name(at));
    label += "\":";
  }
  std::string out;
  for (std::int64_t row = 0; row < batch->num_rows(); ++row) {
    for (const TextColumn& column : columns) {
      out += column.label;
      if (column.texts && column.texts->IsValid(row)) {
        append_escaped(out += '"', column.texts->GetView(row));
        out += column.closing;
      } else {
        out += column.texts ? "null" : "{}";
      }
    }
    out += "}\n";
  }
  return out;
}

// Spells several batches at once, and writes them in order.
arrow::Status write_rows(arrow::RecordBatchReader& rows) {
  std::deque<std::future<arrow::Result<std::string>>> spelling;
  const auto write_until = [&spelling](std::size_t left) {
    for (; spelling.size() > left; spelling.pop_front()) {
      const arrow::Result<std::string> lines = spelling.front().get();
      if (!lines.ok()) return lines.status();
      if (std::fwrite(lines->data(), 1, lines->size(), stdout) != lines->size())
        return arrow::Status::IOError("cannot write");
    }
    return arrow::Status::OK();
  };
  for (const auto& batch : rows) {
    ARROW_RETURN_NOT_OK(batch.status());
    spelling.push_back(std::async(std::launch::async, as_lines, *batch));
    ARROW_RETURN_NOT_OK(write_until(kBatchesAhead));
  }
  return write_until(0);
}

arrow::Status convert() {
  ARROW_ASSIGN_OR_RAISE(const auto file, arrow::io::ReadableFile::Open(STDIN_FILENO));
  parquet::ReaderProperties pages;
  pages.enable_buffered_stream();
  pages.set_page_checksum_verification(true);
  parquet::ArrowReaderProperties batches;
  batches.set_pre_buffer(false);
  batches.set_batch_size(kBatchRows);
  // Nanoseconds, the default for Spark's old timestamps, wrap around outside the years 1677 to 2262.
  batches.set_coerce_int96_timestamp_unit(arrow::TimeUnit::MICRO);
  parquet::arrow::FileReaderBuilder builder;
  ARROW_RETURN_NOT_OK(builder.Open(file, pages));
  ARROW_ASSIGN_OR_RAISE(const auto reader, builder.properties(batches)->Build());
  std::puts(std::to_string(reader->parquet_reader()->metadata()->num_rows()).c_str());
  ARROW_ASSIGN_OR_RAISE(const auto rows, reader->GetRecordBatchReader());
  ARROW_RETURN_NOT_OK(write_rows(*rows));
  return std::fflush(stdout) == 0 ? arrow::Status::OK() : arrow::Status::IOError("cannot write");
}

}  // namespace

int main() {
  try {
    const arrow::Status status = convert();
    if (status.ok()) return 0;
    std::fprintf(stderr, "tallyhost-parquet: %s\n", status.message().c_str());
  } catch (const std::exception& error) {
    std::fprintf(stderr, "tallyhost-parquet: %s\n", error.what());
  }
  return 1;
}
