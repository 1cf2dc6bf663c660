#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "base/level.h"
#include "base/result.h"
#include "tallyhost/abi/messages.h"

namespace th {

using abi::ColumnType;

inline constexpr std::size_t kMaxColumns = 256;
inline constexpr std::size_t kMaxColumnNameBytes = 128;
// Each takes about half as much disk as its table.
inline constexpr std::size_t kMaxIndexes = 8;
// Of a string in a block. A user's table has none above abi::kMaxStringBytes, but a partition's own tables do.
inline constexpr std::uint32_t kMaxCellBytes = 65536;

// From here on, columns can be renamed, widened, given nulls and dropped. See rows/column/history.h.
inline constexpr Level kColumnsLevel = 3;

// What a column was before one of its changes.
struct FormerColumn {
  std::uint64_t until_version = 0;  // The last of its table that had it so.
  std::string name;
  ColumnType type = ColumnType::int64;
  std::uint8_t precision = 0;
  bool nullable = false;
  bool operator==(const FormerColumn&) const = default;
};

struct Column {
  ColumnId id;  // From 1; never reused within a table.
  std::string name;
  ColumnType type = ColumnType::int64;
  std::uint8_t precision = 0;  // Decimals only.
  std::uint8_t scale = 0;
  bool nullable = false;
  Since<3, std::vector<FormerColumn>> past;  // Oldest first.

  // What a drop leaves, so that the others keep their positions. It has no name, and is null in every row.
  bool is_hole() const { return name.empty() && !past->empty(); }
  bool operator==(const Column&) const = default;
};

// What a new schema takes over from the one that it replaces, beside the past of its columns.
struct Heritage {
  struct KeyPart {
    ColumnId id;
    std::uint8_t scale = 0;
    bool operator==(const KeyPart&) const = default;
  };

  // The versions of deleted rows are kept under a hash of these two. The first changes when a new schema cannot keep
  // them. The second is the primary key, in the order and with the scales that it had then. See hashed_key().
  std::uint64_t era = 0;
  std::vector<KeyPart> key;
  ColumnId last_id;  // No new column gets an id up to this.
  // The version of the table that last chose a version_by, which is hashed too. Until then a deleted row could come
  // back below its deleted version.
  std::uint64_t versioned_since = 0;
  bool operator==(const Heritage&) const = default;
};

struct Schema {
  std::vector<Column> columns;  // A later version may append nullable ones.
  ColumnId partition_by;
  ColumnId order_by;  // Or none.
  std::vector<ColumnId> primary_key;
  std::int64_t retention_s = 0;   // Rows whose order column is older are dropped. Zero keeps them.
  ColumnId version_by;            // Or none. A replace or update applies only if it raises this column.
  std::vector<ColumnId> indexes;  // A filter on some values of one of these reads only their rows.
  // Versions of the table, or zero: the last that gave a column a name by which another was known, and the first that
  // a replacement with a new schema made.
  Since<3, std::uint64_t> names_version;
  Since<3, std::uint64_t> first_version;
  Since<4, Heritage> heritage;

  const Column* find(std::string_view name) const;
  const Column* find(ColumnId id) const;
  bool operator==(const Schema&) const = default;
};

// Code::bad_request, naming the cause, unless the schema is one that the store takes.
Result<> validate(const Schema& schema);

// Heritage::key, or without one the columns of the primary key as they are, by position.
std::vector<Heritage::KeyPart> hashed_key(const Schema& schema);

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
