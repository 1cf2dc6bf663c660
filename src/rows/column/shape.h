#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>
#include <span>

#include "rows/column/schema.h"
#include "rows/column/shared_dictionary.h"
#include "tallyhost/abi/chunk.h"

namespace th::rows {

struct TableVersion;

// The version that the tables of one shape share until they have a row. See Table.
struct UnusedVersion {
  std::mutex mutex;
  std::weak_ptr<const TableVersion> version;
};

// One version of a table's schema, with columns named by position. Columns are only ever appended, so a position
// means the same in every version. Immutable.
struct Shape {
  TableId table;
  Schema schema;
  std::uint32_t most_text_bytes = abi::kMaxStringBytes;  // Of one cell, for its writers and its readers alike.
  std::uint32_t partition = 0;
  std::optional<std::uint32_t> order;
  std::optional<std::uint32_t> version;
  std::vector<std::uint32_t> primary_key;  // Ascending.
  std::vector<std::uint32_t> indexed;
  std::uint64_t last_change = 0;                                // As in rows/column/history.h.
  std::vector<std::shared_ptr<SharedDictionary>> dictionaries;  // Null but for strings.
  std::uint32_t memory_row_bytes = 0;                           // At most, in a MemoryTable, without its text.
  std::shared_ptr<UnusedVersion> unused = std::make_shared<UnusedVersion>();

  std::uint32_t columns() const { return static_cast<std::uint32_t>(schema.columns.size()); }
  ColumnType type(std::uint32_t position) const { return schema.columns[position].type; }
  bool is_hole(std::uint32_t position) const { return last_change != 0 && schema.columns[position].is_hole(); }
  // Among the first columns.
  std::uint32_t holes(std::uint32_t among) const;
  std::optional<std::uint32_t> position_of(ColumnId id) const;
};

// A dropped column leaves a hole, so an unknown one is yet to come, and is Code::unavailable.
Result<std::uint32_t> position_of(const Shape& shape, ColumnId column);

// Gives all of a node's partitions the same Shape for a table, so that a scan binds to it once. Safe from any thread.
class Shapes {
 public:
  // The schema has passed validate().
  std::shared_ptr<const Shape> get(TableId table, const Schema& schema,
                                   std::uint32_t most_text_bytes = abi::kMaxStringBytes);

 private:
  std::mutex mutex_;
  std::multimap<TableId, std::weak_ptr<const Shape>> known_;
};

// The hash of a primary key takes its columns in ascending position. Blocks store filters of it, so it is fixed for
// ever.
constexpr std::uint64_t mix_key(std::uint64_t hash, std::int64_t token) {
  std::uint64_t mixed = (hash ^ static_cast<std::uint64_t>(token)) + 0x9e3779b97f4a7c15;
  mixed = (mixed ^ (mixed >> 32)) * 0xd6e8feb86659fd93;
  mixed = (mixed ^ (mixed >> 32)) * 0xd6e8feb86659fd93;
  return mixed ^ (mixed >> 32);
}

// What stands for a key's value in hashes and indexes: an integer itself, or the checksum of a string.
std::int64_t token_of(const Value& key);
// What stands for it in ranges: an integer itself, or the first bytes of a string.
std::int64_t rank_of(const Value& key);
// The hash of a primary key in the filters of blocks. Anyone can choose keys that collide in it.
std::uint64_t filter_hash(const Shape& shape, std::span<const Value> row);
// The hash of a primary key in hash tables and locators. It starts from the process's secret, and is never stored.
std::uint64_t hash_key(const Shape& shape, std::span<const Value> row);

inline bool same_key(const Shape& shape, std::span<const Value> left, std::span<const Value> right) {
  return std::ranges::all_of(shape.primary_key, [&](std::uint32_t at) { return left[at] == right[at]; });
}

}  // namespace th::rows
