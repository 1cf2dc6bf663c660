// Each job (jobs.h) reads the Parquet file on standard input for `tallyhost load`. With `write` first, see writing.h,
// and with `nested`, nested.h.
//
// Without arguments it describes the file: a line with the number of rows, then a JSON object with the type of each
// column. With one argument for each column it writes the rows as NDJSON. The argument says what the table makes of the
// column: hidden, unread, text, float64, other, unknown, or the number of decimals of an integer or decimal column,
// perhaps after instant: or local:. A RangeIndex counts as the last column. One more argument
// follows: nan-is-null, nan-is-text or nan-is-nan says what becomes of a float that is not a number.

#include <arrow/array/builder_primitive.h>
#include <arrow/io/file.h>
#include <arrow/record_batch.h>
#include <arrow/util/key_value_metadata.h>
#include <arrow/util/utf8.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/schema.h>
#include <parquet/file_reader.h>
#include <unistd.h>

#include <cstdio>
#include <deque>
#include <future>
#include <map>
#include <numeric>
#include <span>
#include <string>
#include <vector>

#include "jobs.h"
#include "nested.h"
#include "pandas_index.h"
#include "spelling.h"
#include "writing.h"

namespace th::parquet_text {
namespace {

using parquet::arrow::FileReader;

constexpr std::int64_t kBatchRows = 4096;
constexpr std::size_t kBatchesAhead = 4;

struct Column {
  std::string name;
  Target target;
  Meaning meaning = Meaning::plain;
  Writer writer = Writer::other;
  std::shared_ptr<parquet::arrow::ColumnReader> nanoseconds;  // For INT96.
  std::optional<RangeIndex> range;                            // Then the file has no values of it.
};

struct Batch {
  std::int64_t first_row = 0;
  std::shared_ptr<arrow::RecordBatch> values;  // Of the columns that are read.
  std::vector<std::shared_ptr<arrow::Array>> nanoseconds;
};

arrow::Status write_out(std::string_view text) {
  return std::fwrite(text.data(), 1, text.size(), stdout) == text.size() ? arrow::Status::OK()
                                                                         : arrow::Status::IOError("cannot write");
}

arrow::Result<std::shared_ptr<arrow::Array>> values_of(const RangeIndex& range, const Batch& batch) {
  arrow::Int64Builder values;
  for (std::int64_t row = batch.first_row - 1; values.length() < batch.values->num_rows(); ++row)
    ARROW_RETURN_NOT_OK(values.Append(static_cast<std::int64_t>(range.start + __int128_t{row} * range.step)));
  return values.Finish();
}

arrow::Result<std::string> as_lines(const std::vector<Column>& columns, const Batch& batch) {
  struct Field {
    std::string label;
    const Column* column = nullptr;
    std::shared_ptr<arrow::Array> values;
    Speller speller;
  };
  std::vector<Field> fields;
  for (int read = 0; const Column& column : columns) {
    const std::size_t at = &column - columns.data();
    if (column.target.kind == Target::Kind::hidden) continue;
    Field& field = fields.emplace_back(fields.empty() ? "" : ",", &column);
    append_json_string(field.label, column.name);
    field.label += ':';
    if (!column.target.is_read()) continue;
    ARROW_ASSIGN_OR_RAISE(field.values,
                          column.range ? values_of(*column.range, batch) : unwrapped(batch.values->column(read++)));
    const auto speller =
        make_speller(field.values, column.target, column.meaning, column.writer, batch.nanoseconds[at]);
    if (!speller.ok()) return arrow::Status::Invalid("column ", column.name, ": ", speller.status().message());
    field.speller = *speller;
  }
  std::string out;
  for (std::int64_t row = 0; row < batch.values->num_rows(); ++row) {
    out += '{';
    for (const Field& field : fields) {
      out += field.label;
      if (!field.values || field.values->IsNull(row)) {
        out += field.values ? "null" : "{}";
      } else if (const char* fault = field.speller(out, row)) {
        return arrow::Status::Invalid("row ", batch.first_row + row, ", column ", field.column->name, ": ", fault);
      }
    }
    out += "}\n";
  }
  return out;
}

arrow::Result<std::unique_ptr<arrow::RecordBatchReader>> read_leaves(FileReader& reader,
                                                                     const std::vector<int>& leaves) {
  std::vector<int> groups(static_cast<std::size_t>(reader.num_row_groups()));
  std::iota(groups.begin(), groups.end(), 0);
  return reader.GetRecordBatchReader(groups, leaves);
}

// Arrow does not say which column it failed to decode, so this reads each alone, up to the batch after `good_rows`.
arrow::Status name_column(FileReader& reader, const std::vector<int>& leaves, std::int64_t good_rows,
                          arrow::Status fault) {
  for (const int leaf : leaves) {
    ARROW_ASSIGN_OR_RAISE(const auto rows, read_leaves(reader, {leaf}));
    std::int64_t count = 0;
    for (const auto& values : *rows) {
      if (!values.ok())
        return fault.WithMessage("column ", reader.manifest().descr->Column(leaf)->name(), ": ",
                                 values.status().message());
      if ((count += (*values)->num_rows()) > good_rows + kBatchRows) break;
    }
  }
  return fault;
}

// Spells several batches at once, and writes them in order.
arrow::Status write_rows(FileReader& reader, const std::vector<Column>& columns, const std::vector<int>& leaves) {
  ARROW_ASSIGN_OR_RAISE(const auto rows, read_leaves(reader, leaves));
  std::deque<std::future<arrow::Result<std::string>>> spelling;
  const auto write_until = [&spelling](std::size_t left) {
    for (; spelling.size() > left; spelling.pop_front()) {
      ARROW_ASSIGN_OR_RAISE(const std::string lines, spelling.front().get());
      ARROW_RETURN_NOT_OK(write_out(lines));
    }
    return arrow::Status::OK();
  };
  std::int64_t count = 0;
  for (const auto& values : *rows) {
    if (!values.ok()) return name_column(reader, leaves, count, values.status());
    Batch batch{count + 1, *values};
    count += batch.values->num_rows();
    for (const Column& column : columns) {
      std::shared_ptr<arrow::ChunkedArray> times;
      if (column.nanoseconds) ARROW_RETURN_NOT_OK(column.nanoseconds->NextBatch(batch.values->num_rows(), &times));
      if (times && (times->num_chunks() != 1 || times->length() != batch.values->num_rows()))
        return arrow::Status::IOError("column ", column.name, " ends early");
      batch.nanoseconds.push_back(times ? times->chunk(0) : nullptr);
    }
    spelling.push_back(std::async(std::launch::async, as_lines, std::cref(columns), std::move(batch)));
    ARROW_RETURN_NOT_OK(write_until(kBatchesAhead));
  }
  const std::int64_t expected = reader.parquet_reader()->metadata()->num_rows();
  if (count < expected) return arrow::Status::IOError("it has ", count, " of its ", expected, " rows");
  return write_until(0);
}

arrow::Result<std::unique_ptr<FileReader>> open_reader(const std::shared_ptr<arrow::io::ReadableFile>& file,
                                                       arrow::TimeUnit::type int96_unit) {
  parquet::ReaderProperties pages;
  pages.enable_buffered_stream();
  pages.set_page_checksum_verification(true);
  parquet::ArrowReaderProperties batches;
  batches.set_pre_buffer(false);
  batches.set_batch_size(kBatchRows);
  batches.set_coerce_int96_timestamp_unit(int96_unit);
  parquet::arrow::FileReaderBuilder builder;
  ARROW_RETURN_NOT_OK(builder.Open(file, pages));
  return builder.properties(batches)->Build();
}

arrow::Status describe(FileReader& reader) {
  std::string out = std::to_string(reader.parquet_reader()->metadata()->num_rows()) + "\n{";
  for (const parquet::arrow::SchemaField& column : reader.manifest().schema_fields) {
    if (!out.ends_with('{')) out += ',';
    append_json_string(out, column.field->name());
    append_json_string(out += ':', declared_type(*column.field->type()));
  }
  if (const std::optional<RangeIndex> range = RangeIndex::of(*reader.parquet_reader()->metadata())) {
    if (!out.ends_with('{')) out += ',';
    append_json_string(out, range->name);
    append_json_string(out += ':', declared_type(*arrow::int64()));
  }
  return write_out(out + "}");
}

Target parse_target(const std::string& argument) {
  using enum Target::Kind;
  using enum Target::Clock;
  const std::string word = argument.substr(argument.find(':') + 1);
  const std::map<std::string, Target::Kind> kinds{{"hidden", hidden},   {"unread", unread}, {"text", text},
                                                  {"float64", float64}, {"other", other},   {"unknown", unknown}};
  Target target = kinds.contains(word) ? Target{kinds.at(word)} : Target{scaled, std::stoi(word)};
  target.clock = argument.starts_with("instant:") ? instant : argument.starts_with("local:") ? local : as_marked;
  return target;
}

Meaning meaning_of(const parquet::LogicalType& type) {
  if (type.is_UUID()) return Meaning::uuid;
  return type.is_interval() || type.is_BSON() || type.is_geometry() || type.is_geography() ? Meaning::opaque
                                                                                           : Meaning::plain;
}

// Spark 2 counts days before 1582 in the Julian calendar, and later versions say when they do.
Writer writer_of(const parquet::FileMetaData& file, bool int96) {
  const auto& marks = file.key_value_metadata();
  if (!marks || !marks->Contains("org.apache.spark.version")) return Writer::other;
  const int major = std::atoi(marks->Get("org.apache.spark.version")->c_str());  // NOLINT(cert-err34-c): zero is old.
  const bool old = major < 3 || marks->Contains("org.apache.spark.legacyDateTime") ||
                   (int96 && (marks->Contains("org.apache.spark.legacyINT96") ||
                              marks->Get("org.apache.spark.version")->starts_with("3.0.")));
  return old ? Writer::old_spark : Writer::spark;
}

arrow::Status run(std::span<char*> targets) {
  if (!targets.empty() && std::string_view(targets[0]) == "write") {
    write_file(targets.subspan(1));
    return arrow::Status::OK();
  }
  ARROW_ASSIGN_OR_RAISE(const auto file, arrow::io::ReadableFile::Open(STDIN_FILENO));
  // Spark's old INT96 timestamps fit no 64 bits: nanoseconds wrap around outside the years 1677 to 2262, and
  // microseconds drop digits. So they are read in both units.
  ARROW_ASSIGN_OR_RAISE(const auto reader, open_reader(file, arrow::TimeUnit::MICRO));
  if (targets.empty()) return describe(*reader);
  if (std::string_view(targets[0]) == "nested") return write_nested(*reader, targets.subspan(1));
  std::unique_ptr<FileReader> finer;
  const parquet::arrow::SchemaManifest& manifest = reader->manifest();
  const std::optional<RangeIndex> range = RangeIndex::of(*reader->parquet_reader()->metadata());
  if (targets.size() != manifest.schema_fields.size() + (range ? 2 : 1))
    return arrow::Status::IOError("its columns have changed");
  std::vector<Column> columns;
  std::vector<int> leaves;
  for (const parquet::arrow::SchemaField& field : manifest.schema_fields) {
    const std::size_t at = columns.size();
    Column& column = columns.emplace_back(field.field->name(), parse_target(targets[at]));
    if (!field.is_leaf() && column.target.is_read()) column.target = {};
    if (!column.target.is_read()) continue;
    const parquet::ColumnDescriptor& stored = *manifest.descr->Column(leaves.emplace_back(field.column_index));
    column.meaning = meaning_of(*stored.logical_type());
    column.target.nan_is_null = std::string_view(targets.back()) == "nan-is-null";
    column.target.nan_is_text = std::string_view(targets.back()) == "nan-is-text";
    const bool int96 = stored.physical_type() == parquet::Type::INT96;
    column.writer = writer_of(*reader->parquet_reader()->metadata(), int96);
    if (!int96) continue;
    if (!finer) {
      ARROW_ASSIGN_OR_RAISE(finer, open_reader(file, arrow::TimeUnit::NANO));
    }
    std::unique_ptr<parquet::arrow::ColumnReader> nanoseconds;
    ARROW_RETURN_NOT_OK(finer->GetColumn(static_cast<int>(at), &nanoseconds));
    column.nanoseconds = std::move(nanoseconds);
  }
  // A table that lacks the index needs no option to leave it out.
  if (const Target target = range ? parse_target(targets[columns.size()]) : Target{}; range && target.is_read()) {
    if (range->fits_rows) {
      columns.push_back({.name = range->name, .target = target, .range = range});
    } else if (target.kind != Target::Kind::unknown) {
      return arrow::Status::Invalid("it lacks the values of the index ", range->name,
                                    ", as pandas has noted only the range of a larger frame. Write it with index=True");
    }
  }
  return write_rows(*reader, columns, leaves);
}

}  // namespace
}  // namespace th::parquet_text

int main() {
  arrow::util::InitializeUTF8();
  const auto run = [](std::span<char*> arguments) {
    try {
      const arrow::Status status = th::parquet_text::run(arguments);
      if (status.ok()) return true;
      std::fputs(status.message().c_str(), stderr);
    } catch (const std::exception& error) {
      std::fputs(error.what(), stderr);
    }
    return false;
  };
  return th::parquet_text::serve_jobs(run) ? 0 : 1;
}
