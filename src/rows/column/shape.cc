#include "rows/column/shape.h"

#include <algorithm>

#include "base/hash.h"
#include "base/secret_hash.h"
#include "rows/column/history.h"

namespace th::rows {
namespace {

// `relative` is another version of the table, if there is one.
std::shared_ptr<const Shape> make_shape(TableId table, const Schema& schema, std::uint32_t most_text_bytes,
                                        const Shape* relative) {
  auto shape = std::make_shared<Shape>(Shape{.table = table, .schema = schema, .most_text_bytes = most_text_bytes});
  shape->partition = shape->position_of(schema.partition_by).value_or(0);
  shape->order = shape->position_of(schema.order_by);
  shape->version = shape->position_of(schema.version_by);
  for (const ColumnId id : schema.indexes) shape->indexed.push_back(shape->position_of(id).value_or(0));
  shape->last_change = last_change(schema);
  if (relative != nullptr) shape->dictionaries = relative->dictionaries;
  shape->dictionaries.resize(std::max(shape->dictionaries.size(), schema.columns.size()));
  for (std::uint32_t position = 0; position < shape->columns(); ++position) {
    const Column& column = schema.columns[position];
    if (std::ranges::count(schema.primary_key, column.id) > 0) shape->primary_key.push_back(position);
    // A string has a code, a bound and 8 bytes of room for its text.
    shape->memory_row_bytes += (column.type == ColumnType::string ? 16 : 8) + (column.nullable ? 1 : 0);
    auto& dictionary = shape->dictionaries[position];
    if (column.type == ColumnType::string && !dictionary) dictionary = std::make_shared<SharedDictionary>();
  }
  return shape;
}

}  // namespace

std::uint32_t Shape::holes(std::uint32_t among) const {
  return static_cast<std::uint32_t>(std::ranges::count_if(std::span(schema.columns).first(among), &Column::is_hole));
}

std::optional<std::uint32_t> Shape::position_of(ColumnId id) const {
  const Column* column = schema.find(id);
  if (column == nullptr) return std::nullopt;
  return static_cast<std::uint32_t>(column - schema.columns.data());
}

Result<std::uint32_t> position_of(const Shape& shape, ColumnId column) {
  if (const auto position = shape.position_of(column)) return *position;
  return fail(Code::unavailable, "table_pending", "the partition has yet to hear of column {} of table {}", column,
              shape.table);
}

std::shared_ptr<const Shape> Shapes::get(TableId table, const Schema& schema, std::uint32_t most_text_bytes) {
  const std::lock_guard lock(mutex_);
  std::erase_if(known_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<const Shape> newest;  // It holds every dictionary that an older one does.
  for (auto [entry, end] = known_.equal_range(table); entry != end; ++entry) {
    if (auto shape = entry->second.lock()) {
      if (shape->schema == schema) return shape;
      newest = std::move(shape);
    }
  }
  auto shape = make_shape(table, schema, most_text_bytes, newest.get());
  known_.emplace(table, shape);
  return shape;
}

std::int64_t token_of(const Value& key) {
  if (const auto* text = std::get_if<std::string_view>(&key)) return static_cast<std::int64_t>(checksum(*text));
  return std::get<std::int64_t>(key);
}

std::int64_t rank_of(const Value& key) {
  const auto* text = std::get_if<std::string_view>(&key);
  if (text == nullptr) return std::get<std::int64_t>(key);
  std::uint64_t prefix = 0;
  for (std::size_t at = 0; at < sizeof prefix; ++at) {
    prefix = prefix << 8 | (at < text->size() ? static_cast<std::uint8_t>((*text)[at]) : 0);
  }
  return static_cast<std::int64_t>(prefix >> 1);
}

std::uint64_t filter_hash(const Shape& shape, std::span<const Value> row) {
  std::uint64_t hash = 0;
  for (const std::uint32_t position : shape.primary_key) hash = mix_key(hash, token_of(row[position]));
  return hash;
}

std::uint64_t hash_key(const Shape& shape, std::span<const Value> row) {
  std::uint64_t hash = secret_seed();
  for (const std::uint32_t position : shape.primary_key) {
    const auto* text = std::get_if<std::string_view>(&row[position]);
    hash = mix_key(hash, text != nullptr ? secret_token(*text) : std::get<std::int64_t>(row[position]));
  }
  return hash;
}

}  // namespace th::rows
