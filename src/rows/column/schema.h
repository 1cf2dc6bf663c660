#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "tallyhost/abi/messages.h"

namespace th {

using abi::ColumnType;

inline constexpr std::size_t kMaxColumns = 256;
// Each takes about half as much disk as its table.
inline constexpr std::size_t kMaxIndexes = 8;
// Of a string in a block. A user's table has none above abi::kMaxStringBytes, but a partition's own tables do.
inline constexpr std::uint32_t kMaxCellBytes = 65536;

struct Column {
  ColumnId id;  // From 1; never reused within a table.
  std::string name;
  ColumnType type = ColumnType::int64;
  std::uint8_t precision = 0;  // Decimals only.
  std::uint8_t scale = 0;
  bool nullable = false;
  bool operator==(const Column&) const = default;
};

struct Schema {
  std::vector<Column> columns;  // A later version may append nullable ones.
  ColumnId partition_by;
  ColumnId order_by;  // Or none.
  std::vector<ColumnId> primary_key;
  std::int64_t retention_s = 0;   // Rows whose order column is older are dropped. Zero keeps them.
  ColumnId version_by;            // Or none. A replace or update applies only if it raises this column.
  std::vector<ColumnId> indexes;  // A filter on some values of one of these reads only their rows.

  const Column* find(std::string_view name) const;
  const Column* find(ColumnId id) const;
  bool operator==(const Schema&) const = default;
};

// Code::bad_request, naming the cause, unless the schema is one that the store takes.
Result<> validate(const Schema& schema);

// As a schema spells it, without the digits of a decimal.
std::string type_name(ColumnType type);

// One cell. Integers also stand for booleans, timestamps (microseconds) and decimals (unscaled); monostate is null.
using Value = std::variant<std::monostate, std::int64_t, double, std::string_view>;

// For two values of Schema::version_by. A null is older than any other value.
inline bool is_newer(const Value& version, const Value& stored) { return version > stored; }

// Fixed for ever. A partition column is an integer or a string; equal keys of different tables share a partition.
PartitionId partition_for(std::int64_t key, std::uint32_t partitions);
PartitionId partition_for(std::string_view key, std::uint32_t partitions);

}  // namespace th
