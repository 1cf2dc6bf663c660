#include "rows/column/schema.h"

#include <algorithm>
#include <bit>
#include <set>

#include "base/contains.h"
#include "base/hash.h"
#include "rows/column/partition_hash.h"

namespace th {
namespace {

constexpr std::uint8_t kMaxDecimalDigits = 18;
constexpr std::int64_t kMaxRetentionS = 1'000'000'000'000;  // Still fits 64 bits as microseconds.

template <class... Args>
std::unexpected<Error> bad_schema(fmt::format_string<Args...> detail, Args&&... args) {
  return fail(Code::bad_request, "bad_schema", detail, std::forward<Args>(args)...);
}

Result<> validate_column(const Column& column) {
  if ((column.name.empty() && !(column.is_hole() && column.nullable)) || column.name.size() > kMaxColumnNameBytes) {
    return bad_schema("a column's name must have 1 to {} bytes", kMaxColumnNameBytes);
  }
  if (std::ranges::any_of(column.name, [](unsigned char byte) { return byte < ' ' || byte == 0x7f; })) {
    return bad_schema("a column's name must not hold control characters");
  }
  if (!column.id) return bad_schema("column '{}' has no id", column.name);
  if (column.type > ColumnType::decimal) return bad_schema("column '{}' has an unknown type", column.name);
  if (column.type != ColumnType::decimal) return {};
  if (column.precision < 1 || column.precision > kMaxDecimalDigits || column.scale > column.precision) {
    return bad_schema("column '{}' must have 1 to {} digits, and a scale no larger", column.name, kMaxDecimalDigits);
  }
  return {};
}

Result<> validate_columns(const Schema& schema) {
  if (schema.columns.empty() || schema.columns.size() > kMaxColumns) {
    return bad_schema("a table must have 1 to {} columns", kMaxColumns);
  }
  std::set<std::string_view> names;
  std::set<ColumnId> ids;
  for (const Column& column : schema.columns) {
    TH_TRY(validate_column(column));
    if (!column.is_hole() && !names.insert(column.name).second)
      return bad_schema("two columns are named '{}'", column.name);
    if (!ids.insert(column.id).second) return bad_schema("two columns have the id {}", column.id);
  }
  return {};
}

Result<const Column*> key_column(const Schema& schema, ColumnId id, std::string_view role) {
  const Column* column = schema.find(id);
  if (column == nullptr) return bad_schema("{} must name a column of the table", role);
  if (column->nullable) return bad_schema("column '{}' is in {}, so it cannot be nullable", column->name, role);
  if (column->type == ColumnType::float64) {
    return bad_schema("column '{}' is in {}, so it cannot be a float64", column->name, role);
  }
  return column;
}

Result<> validate_keys(const Schema& schema) {
  const Column* partition = TH_TRY(key_column(schema, schema.partition_by, "partition_by"));
  std::set<ColumnId> seen;
  for (const ColumnId id : schema.primary_key) {
    const Column* column = TH_TRY(key_column(schema, id, "primary_key"));
    if (!seen.insert(id).second) return bad_schema("primary_key names '{}' twice", column->name);
  }
  if (!std::ranges::is_permutation(hashed_key(schema), schema.primary_key, {}, &Heritage::KeyPart::id))
    return bad_schema("the key of its deleted versions is not its primary_key");
  if (!seen.contains(schema.partition_by)) {
    return bad_schema("primary_key must include the partition column '{}'", partition->name);
  }
  return {};
}

Result<> validate_order(const Schema& schema) {
  const Column* order = schema.order_by ? TH_TRY(key_column(schema, schema.order_by, "order_by")) : nullptr;
  if (order != nullptr && order->type == ColumnType::string) {
    return bad_schema("column '{}' is in order_by, so it cannot be a string", order->name);
  }
  if (schema.retention_s < 0 || schema.retention_s > kMaxRetentionS) {
    return bad_schema("retention must be 0 to {} seconds", kMaxRetentionS);
  }
  if (schema.retention_s > 0 && (order == nullptr || order->type != ColumnType::timestamp)) {
    return bad_schema("retention needs order_by to name a timestamp column");
  }
  return {};
}

Result<> validate_version(const Schema& schema) {
  if (!schema.version_by) return {};
  const Column* column = schema.find(schema.version_by);
  if (column == nullptr) return bad_schema("version_by must name a column of the table");
  using enum ColumnType;
  if (!contains(std::array{int32, int64, timestamp, decimal}, column->type)) {
    return bad_schema("column '{}' is in version_by, so it must be an int32, int64, timestamp or decimal",
                      column->name);
  }
  if (contains(schema.primary_key, column->id)) {
    return bad_schema("column '{}' is in primary_key, so it never changes and cannot be in version_by", column->name);
  }
  return {};
}

Result<> validate_indexes(const Schema& schema) {
  if (schema.indexes.size() > kMaxIndexes) return bad_schema("a table may have up to {} indexes", kMaxIndexes);
  std::set<ColumnId> seen;
  for (const ColumnId id : schema.indexes) {
    const Column* column = schema.find(id);
    if (column == nullptr) return bad_schema("indexes must name columns of the table");
    if (!seen.insert(id).second) return bad_schema("indexes names '{}' twice", column->name);
    if (column->type == ColumnType::float64) {
      return bad_schema("column '{}' is in indexes, so it cannot be a float64", column->name);
    }
    if (id == schema.partition_by || id == schema.order_by) {
      return bad_schema("column '{}' is in {}, so it needs no index", column->name,
                        id == schema.partition_by ? "partition_by" : "order_by");
    }
  }
  return {};
}

}  // namespace

const Column* Schema::find(std::string_view name) const {
  const auto found = std::ranges::find(columns, name, &Column::name);
  return found == columns.end() || name.empty() ? nullptr : &*found;
}

const Column* Schema::find(ColumnId id) const {
  const auto found = std::ranges::find(columns, id, &Column::id);
  return found == columns.end() ? nullptr : &*found;
}

Result<> validate(const Schema& schema) {
  TH_TRY(validate_columns(schema));
  TH_TRY(validate_keys(schema));
  TH_TRY(validate_version(schema));
  TH_TRY(validate_indexes(schema));
  return validate_order(schema);
}

std::vector<Heritage::KeyPart> hashed_key(const Schema& schema) {
  std::vector<Heritage::KeyPart> key = schema.heritage->key;
  if (!key.empty()) return key;
  for (const Column& column : schema.columns) {
    if (contains(schema.primary_key, column.id)) key.push_back({column.id, column.scale});
  }
  return key;
}

std::string type_name(ColumnType type) {
  constexpr std::array kNames{"int32", "int64", "float64", "bool", "string", "timestamp", "decimal"};
  const auto index = static_cast<std::size_t>(type);
  return index < kNames.size() ? kNames[index] : "unknown";
}

PartitionId partition_for(std::int64_t key, std::uint32_t partitions) {
  static_assert(std::endian::native == std::endian::little);
  const auto bytes = std::bit_cast<std::array<char, sizeof key>>(key);
  return partition_for(std::string_view(bytes.data(), bytes.size()), partitions);
}

PartitionId partition_for(std::string_view key, std::uint32_t partitions) {
  return partition_for_hash(checksum(key), partitions);
}

}  // namespace th
