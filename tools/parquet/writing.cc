#include "writing.h"

#include <arrow/io/file.h>
#include <parquet/api/writer.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstdio>
#include <stdexcept>
#include <vector>

namespace th::parquet_text {
namespace {

using parquet::LogicalType;
using parquet::Type;

constexpr std::size_t kWordsOfAColumn = 5;
// A block's rows are close in time, so with a group for each full block, readers can skip by the groups' ranges.
constexpr std::size_t kGroupRows = 65'536;

parquet::schema::NodePtr describe(std::span<char*> words) {
  const std::string_view type = words[1];
  const auto column = [&](std::shared_ptr<const LogicalType> meaning, Type::type stored) {
    const bool nullable = std::string_view(words[4]) == "nullable";
    return parquet::schema::PrimitiveNode::Make(
        words[0], nullable ? parquet::Repetition::OPTIONAL : parquet::Repetition::REQUIRED, std::move(meaning), stored);
  };
  if (type == "string") return column(LogicalType::String(), Type::BYTE_ARRAY);
  if (type == "timestamp") return column(LogicalType::Timestamp(true, LogicalType::TimeUnit::MICROS), Type::INT64);
  if (type == "decimal") return column(LogicalType::Decimal(std::stoi(words[2]), std::stoi(words[3])), Type::INT64);
  if (type == "float64") return column(LogicalType::None(), Type::DOUBLE);
  if (type == "bool") return column(LogicalType::None(), Type::BOOLEAN);
  return column(LogicalType::None(), type == "int32" ? Type::INT32 : Type::INT64);
}

// journal/export.md has the time and the size that each choice gives.
std::shared_ptr<parquet::WriterProperties> properties_for(const parquet::schema::NodeVector& columns) {
  parquet::WriterProperties::Builder builder;
  builder.compression(parquet::Compression::ZSTD)->compression_level(1)->enable_page_checksum()->disable_dictionary();
  for (const auto& column : columns) {
    if (column->logical_type()->is_string()) builder.enable_dictionary(column->name());
  }
  return builder.build();
}

bool has_more_input() { return std::ungetc(std::getchar(), stdin) != EOF; }

template <class T>
void receive(std::vector<T>& list) {
  std::uint64_t count = 0;
  const bool has_count = std::fread(&count, sizeof count, 1, stdin) == 1;
  list.resize(count);
  if (!has_count || (count > 0 && std::fread(list.data(), sizeof(T), count, stdin) != count))
    throw std::runtime_error("its rows end too early");
}

// Its buffers serve column after column.
class ColumnCopier {
 public:
  // Returns the number of rows.
  std::size_t copy(parquet::ColumnWriter& to) {
    receive(present_);
    receive(numbers_);
    rows_ = std::max(present_.size(), numbers_.size());
    if (to.descr()->max_definition_level() > 0) present_.resize(rows_, 1);
    switch (to.type()) {
      case Type::INT64:
        write<parquet::Int64Type>(to, numbers_.data());
        break;
      case Type::INT32:
        convert<parquet::Int32Type>(to, [](std::int64_t number) { return static_cast<std::int32_t>(number); });
        break;
      case Type::DOUBLE:
        convert<parquet::DoubleType>(to, [](std::int64_t bits) { return std::bit_cast<double>(bits); });
        break;
      case Type::BOOLEAN:
        convert<parquet::BooleanType>(to, [](std::int64_t number) { return number != 0; });
        break;
      default:
        copy_texts(to);
    }
    return rows_;
  }

 private:
  template <class Stored>
  void write(parquet::ColumnWriter& to, const Stored::c_type* values) {
    static_cast<parquet::TypedColumnWriter<Stored>&>(to).WriteBatch(static_cast<std::int64_t>(rows_), present_.data(),
                                                                    nullptr, values);
  }

  template <class Stored>
  void convert(parquet::ColumnWriter& to, auto value_of) {
    const auto values = std::make_unique_for_overwrite<typename Stored::c_type[]>(numbers_.size());
    std::ranges::transform(numbers_, values.get(), value_of);
    write<Stored>(to, values.get());
  }

  void copy_texts(parquet::ColumnWriter& to) {
    receive(lengths_);
    receive(bytes_);
    bytes_.push_back(0);  // The statistics pass over a text with a null pointer.
    std::vector<parquet::ByteArray> texts;
    texts.reserve(lengths_.size());
    for (const std::uint8_t* next = bytes_.data(); const std::uint32_t length : lengths_)
      texts.emplace_back(length, std::exchange(next, next + length));
    convert<parquet::ByteArrayType>(to, [&](std::int64_t code) { return texts.at(static_cast<std::size_t>(code)); });
  }

  std::size_t rows_ = 0;
  std::vector<std::int16_t> present_;
  std::vector<std::int64_t> numbers_;
  std::vector<std::uint32_t> lengths_;
  std::vector<std::uint8_t> bytes_;
};

}  // namespace

void write_file(std::span<char*> arguments) {
  parquet::schema::NodeVector columns;
  for (; arguments.size() >= kWordsOfAColumn; arguments = arguments.subspan(kWordsOfAColumn))
    columns.push_back(describe(arguments));
  const auto schema = std::static_pointer_cast<parquet::schema::GroupNode>(
      parquet::schema::GroupNode::Make("schema", parquet::Repetition::REQUIRED, columns));
  PARQUET_ASSIGN_OR_THROW(const auto output, arrow::io::FileOutputStream::Open(STDOUT_FILENO));
  const auto file = parquet::ParquetFileWriter::Open(output, schema, properties_for(columns));
  ColumnCopier copier;
  while (has_more_input()) {
    parquet::RowGroupWriter& group = *file->AppendBufferedRowGroup();
    for (std::size_t cells = 0; cells < kGroupRows * columns.size() && has_more_input();) {
      for (int at = 0; at < group.num_columns(); ++at) cells += copier.copy(*group.column(at));
    }
  }
  file->Close();
}

}  // namespace th::parquet_text
