#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include "query/run/apart.h"
#include "query/run/relation.h"

namespace th::query {

// A row's cells in some columns. A view.
struct Key {
  std::span<const Values* const> columns;
  Row row = 0;

  bool has_null() const {
    return std::ranges::any_of(columns, [this](const Values* column) { return column->flags[row] != 0; });
  }

  // Nulls are equal.
  bool operator==(const Key& other) const {
    return std::ranges::equal(columns, other.columns, [&](const Values* own, const Values* theirs) {
      return own->flags[row] == theirs->flags[other.row] &&
             (own->flags[row] != 0 || compare_cells(*own, row, *theirs, other.row) == 0);
    });
  }

  template <class State>
  friend State AbslHashValue(State state, const Key& key) {  // NOLINT(readability-identifier-naming)
    for (const Values* const column : key.columns) {
      if (column->flags[key.row] != 0) continue;
      const Int128 cell = column->comparable_at(key.row);
      state = column->type.kind == Kind::text
                  ? State::combine(std::move(state), column->text_at(key.row))
                  : State::combine(std::move(state), static_cast<std::uint64_t>(cell ^ cell >> 64));
    }
    return state;
  }
};

// Finds the first row with a key. Its order is never seen. One thread.
class KeyIndex {
 public:
  // What the columns point to outlives it. It is an error if one of their cells has overflown.
  static Result<KeyIndex> make(std::vector<const Values*> columns, Row rows, Work& work) {
    for (const Values* const column : columns) {
      TH_TRY(check_values(*column));
      TH_TRY(check_apart({column}, work));
    }
    TH_TRY(work.hold(std::uint64_t{rows} * 4 * sizeof(Row)));
    return KeyIndex(std::move(columns), rows);
  }

  KeyIndex(KeyIndex&&) = default;

  // Gives the first row that was added with the same key.
  Row add(Row row) { return *rows_.insert(row).first; }
  Row find(const Key& key) const {
    const auto found = rows_.find(key);
    return found != rows_.end() ? *found : kNoRow;
  }

 private:
  // Both the hash and the equality.
  struct ByKey {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)

    Key key_of(Row row) const { return {columns, row}; }
    static Key key_of(const Key& key) { return key; }
    std::size_t operator()(const auto& one) const { return absl::Hash<Key>()(key_of(one)); }
    bool operator()(const auto& one, const auto& other) const { return key_of(one) == key_of(other); }

    std::span<const Values* const> columns;
  };

  KeyIndex(std::vector<const Values*> columns, Row rows)
      : columns_(std::move(columns)), rows_(0, ByKey{columns_}, ByKey{columns_}) {
    rows_.reserve(rows);
  }

  std::vector<const Values*> columns_;  // A move leaves its items where they are.
  absl::flat_hash_set<Row, ByKey, ByKey> rows_;
};

inline std::vector<const Values*> columns_at(const Relation& relation, std::span<const std::uint32_t> places) {
  std::vector<const Values*> columns;
  for (const std::uint32_t place : places) columns.push_back(&relation[place]);
  return columns;
}

}  // namespace th::query
