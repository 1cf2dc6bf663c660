#include "ingest/read/stored_rows.h"

#include <cstring>

#include "rows/version/table_version.h"
#include "tallyhost/abi/chunk.h"

namespace th {
namespace {

struct alignas(abi::kChunkAlignment) ChunkLine {
  std::array<std::byte, abi::kChunkAlignment> bytes;
};

template <class T>
T element(std::span<const std::byte> chunk, std::uint32_t offset, std::size_t index) {
  T value;
  std::memcpy(&value, &chunk[offset + index * sizeof(T)], sizeof value);
  return value;
}

Value cell(std::span<const std::byte> chunk, std::size_t column, ColumnType type, std::uint32_t row) {
  const auto header = element<abi::ChunkColumn>(chunk, 0, column);
  if (header.nulls != 0 && element<std::uint8_t>(chunk, header.nulls, row) != 0) return {};
  if (type == ColumnType::boolean) return std::int64_t{element<std::uint8_t>(chunk, header.values, row)};
  if (type == ColumnType::int32) return std::int64_t{element<std::int32_t>(chunk, header.values, row)};
  if (type == ColumnType::float64) return element<double>(chunk, header.values, row);
  if (type != ColumnType::string) return element<std::int64_t>(chunk, header.values, row);
  const auto [begin, end] = element<std::array<std::uint32_t, 2>>(
      chunk, header.bounds + 4U * element<std::uint16_t>(chunk, header.values, row), 0);
  return std::string_view(reinterpret_cast<const char*>(chunk.data()) + begin, end - begin);
}

}  // namespace

Result<const Schema*> stored_schema(const PartitionVersion& version, TableId table) {
  const rows::TableVersion* const found = TH_TRY(version.require(table));
  return &found->layout->shape->schema;
}

Result<> visit_stored_rows(const PartitionVersion& version, const ScanSpec& spec, const abi::Values* keys,
                           absl::FunctionRef<bool(std::span<const Value>)> visit) {
  const Schema& schema = *TH_TRY(stored_schema(version, spec.table));
  ScanSpec wide = spec;
  wide.read_at_full_width(schema);
  Scanner scanner(wide);
  TH_TRY(scanner.open(version, keys));
  std::vector<ColumnType> types;
  for (const ColumnId column : spec.columns) types.push_back(schema.find(column)->type);
  std::vector<ChunkLine> lines(abi::chunk_buffer_bytes(static_cast<std::uint32_t>(types.size())) / sizeof(ChunkLine));
  const auto chunk = std::as_writable_bytes(std::span(lines));
  std::vector<Value> values(types.size());
  while (const std::uint32_t count = TH_TRY(scanner.next(chunk))) {
    for (std::uint32_t row = 0; row < count; ++row) {
      for (std::size_t at = 0; at < types.size(); ++at) values[at] = cell(chunk, at, types[at], row);
      if (!visit(values)) return {};
    }
  }
  return {};
}

}  // namespace th
