// Writes the Parquet file on standard input as NDJSON, one row a line, for `tallyhost load`. Every value is a string,
// which loses nothing. The first line is the number of rows.

#include <arrow/array.h>
#include <arrow/compute/cast.h>
#include <arrow/io/file.h>
#include <arrow/record_batch.h>
#include <parquet/arrow/reader.h>
#include <parquet/file_reader.h>
#include <unistd.h>

#include <cstdio>
#include <string>
#include <vector>

namespace {

constexpr std::int64_t kBatchRows = 4096;

struct TextColumn {
  std::string label;
  std::shared_ptr<arrow::StringArray> texts;  // Null for a list or a struct.
};

void append_quoted(std::string& out, std::string_view text) {
  constexpr std::string_view kHex = "0123456789abcdef";
  out += '"';
  for (const char c : text) {
    if (const auto byte = static_cast<unsigned char>(c); byte < ' ' || c == '"' || c == '\\') {
      out.append("\\u00").append({kHex[byte / 16], kHex[byte % 16]});
    } else {
      out += c;
    }
  }
  out += '"';
}

arrow::Result<std::shared_ptr<arrow::StringArray>> as_text(std::shared_ptr<arrow::Array> values) {
  if (arrow::is_nested(values->type_id())) return nullptr;
  // An instant is stored in UTC. The zone that it is labelled with only says how to show it.
  if (const auto* time = dynamic_cast<const arrow::TimestampType*>(values->type().get());
      time != nullptr && !time->timezone().empty()) {
    ARROW_ASSIGN_OR_RAISE(values, values->View(arrow::timestamp(time->unit(), "UTC")));
  }
  ARROW_ASSIGN_OR_RAISE(values, arrow::compute::Cast(*values, arrow::utf8()));
  return std::static_pointer_cast<arrow::StringArray>(values);
}

arrow::Status write_batch(const arrow::RecordBatch& batch) {
  std::vector<TextColumn> columns;
  for (int at = 0; at < batch.num_columns(); ++at) {
    auto texts = as_text(batch.column(at));
    if (!texts.ok()) return arrow::Status::Invalid("column ", batch.column_name(at), ": ", texts.status().message());
    TextColumn& column = columns.emplace_back(at == 0 ? "{" : ",", *texts);
    append_quoted(column.label, batch.column_name(at));
    column.label += ':';
  }
  std::string out;
  for (std::int64_t row = 0; row < batch.num_rows(); ++row) {
    for (const TextColumn& column : columns) {
      out += column.label;
      if (column.texts && column.texts->IsValid(row)) {
        append_quoted(out, column.texts->GetView(row));
      } else {
        out += column.texts ? "null" : "{}";
      }
    }
    out += "}\n";
  }
  return std::fwrite(out.data(), 1, out.size(), stdout) == out.size() ? arrow::Status::OK()
                                                                      : arrow::Status::IOError("cannot write");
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
  for (const auto& batch : *rows) {
    ARROW_RETURN_NOT_OK(batch.status());
    ARROW_RETURN_NOT_OK(write_batch(**batch));
  }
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
