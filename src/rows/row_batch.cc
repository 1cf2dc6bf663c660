#include "rows/row_batch.h"

#include "base/check.h"
#include "base/codec.h"
#include "tallyhost/abi/chunk.h"

namespace th {
namespace {

// A batch is its format, its number of columns less one, then for each row a bitmap of nulls and the other values.
constexpr char kFormat = 1;
constexpr std::size_t kHeaderBytes = 2;
static_assert(kMaxColumns <= 256);

std::size_t bitmap_bytes(std::size_t columns) { return (columns + 7) / 8; }

bool read_cell(abi::Reader& reader, ColumnType type, Value& cell) {
  switch (type) {
    case ColumnType::string:
      return cell.emplace<std::string_view>(reader.get<std::string_view>()).size() <= abi::kMaxStringBytes;
    case ColumnType::float64:
      cell = reader.get<double>();
      return true;
    case ColumnType::int32:
      cell = std::int64_t{reader.get<std::int32_t>()};
      return true;
    case ColumnType::boolean:
      return static_cast<std::uint64_t>(cell.emplace<std::int64_t>(reader.get<std::int64_t>())) <= 1;
    default:
      cell = reader.get<std::int64_t>();
      return true;
  }
}

bool read_row(abi::Reader& reader, std::span<const Column> columns, Value* cells) {
  const std::string_view nulls = reader.bytes(bitmap_bytes(columns.size()));
  if (!reader.ok()) return false;
  for (std::size_t at = 0; at < columns.size(); ++at) {
    const bool null = ((static_cast<std::uint8_t>(nulls[at / 8]) >> (at % 8)) & 1) != 0;
    if (!null && !read_cell(reader, columns[at].type, cells[at])) return false;
  }
  return reader.ok();
}

std::unexpected<Error> malformed() { return fail(Code::bad_request, "bad_batch", "a batch of rows is malformed"); }

}  // namespace

RowBatchBuilder::RowBatchBuilder(const Schema& schema)
    : schema_(&schema), bytes_{kFormat, static_cast<char>(schema.columns.size() - 1)} {}

void RowBatchBuilder::append(std::span<const Value> row) {
  TH_CHECK(row.size() == schema_->columns.size());
  if (rows_++ == 0) bytes_.reserve(kHeaderBytes + row.size() * sizeof(std::int64_t));
  const std::size_t nulls = bytes_.size();
  bytes_.append(bitmap_bytes(row.size()), '\0');
  abi::Writer writer(bytes_);
  for (std::size_t at = 0; at < row.size(); ++at) {
    char& flags = bytes_[nulls + at / 8];
    std::visit(Overloaded{[&](std::monostate) { flags = static_cast<char>(flags | (1 << (at % 8))); },
                          [&](const auto& value) { writer.put(value); }},
               row[at]);
  }
}

Result<RowBatch> decode_rows(const Schema& schema, std::string_view bytes) {
  RowBatch batch{.columns = schema.columns.size()};
  if (bytes.empty()) return batch;
  if (bytes.size() < kHeaderBytes || bytes[0] != kFormat) return malformed();
  const std::size_t present = std::size_t{static_cast<std::uint8_t>(bytes[1])} + 1;
  if (present > batch.columns) {
    return fail(Code::unavailable, "schema_behind", "a new column has not reached this partition yet");
  }
  abi::Reader reader(bytes.substr(kHeaderBytes));
  while (!reader.rest().empty()) {
    const std::size_t start = batch.cells.size();
    batch.cells.resize(start + batch.columns);
    if (!read_row(reader, std::span(schema.columns).first(present), &batch.cells[start])) return malformed();
    if (start == 0) batch.cells.reserve(batch.columns * (bytes.size() / (bytes.size() - reader.rest().size())));
  }
  return batch;
}

}  // namespace th
