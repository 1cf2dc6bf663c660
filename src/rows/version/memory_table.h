#pragma once

#include <array>
#include <atomic>

#include "rows/column/column.h"
#include "rows/column/hash_index.h"
#include "rows/column/shape.h"

namespace th::rows {

// A table's newest rows, in order of arrival, in columns that a scan reads like those of a block. One thread appends,
// while any thread reads the rows that it was told of through a TableVersion. Nothing ever moves: a table that is too
// small is replaced by a larger copy, and older versions keep the original.
class MemoryTable {
 public:
  MemoryTable(std::shared_ptr<const Shape> shape, std::uint32_t capacity_rows);

  const ColumnView& column(std::uint32_t position) const { return views_[position]; }
  std::uint32_t columns() const { return static_cast<std::uint32_t>(views_.size()); }
  // False if no row has one of these integers as its partition key.
  bool may_hold_any(std::span<const std::int64_t> keys) const;
  void prefetch_keys(std::span<const std::int64_t> keys) const;

  // The rest is for the appending thread.

  // False, with nothing changed, if the row does not fit. `hash` is its hash_key().
  bool append(std::span<const Value> row, std::uint64_t hash);
  // A copy with room for this many rows in all, the next of which is `row`.
  std::shared_ptr<MemoryTable> grown(std::span<const Value> row, std::uint32_t capacity_rows) const;

  std::uint32_t rows() const { return rows_; }
  std::uint32_t capacity_rows() const { return capacity_rows_; }
  const HashIndex& primary_index() const { return primary_index_; }
  std::size_t size_bytes() const;
  std::size_t text_bytes() const { return text_bytes_; }

 private:
  static constexpr std::size_t kKeyWords = 64;

  struct Storage {
    Buffer values;
    Buffer nulls;
    // For strings that the SharedDictionary has no room for. A row's code is then its number.
    std::vector<std::uint32_t> bounds;
    std::vector<char> text;
  };

  void own_texts(std::uint32_t position, std::size_t capacity_bytes);
  std::optional<std::int64_t> place_text(std::uint32_t position, std::string_view text);

  std::vector<ColumnView> views_;
  std::shared_ptr<const Shape> shape_;
  std::uint32_t capacity_rows_;
  std::vector<Storage> storage_;
  std::array<std::atomic<std::uint64_t>, kKeyWords> key_bits_{};  // A Bloom filter with two bits of one word a key.
  // On a cache line of its own, so that appending does not slow readers.
  alignas(64) std::uint32_t rows_ = 0;
  std::size_t text_bytes_ = 0;
  HashIndex primary_index_;
};

}  // namespace th::rows
