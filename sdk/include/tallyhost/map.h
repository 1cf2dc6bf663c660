#pragma once

#include <array>
#include <string>
#include <vector>

#include "tallyhost/detail/key_index.h"
#include "tallyhost/detail/sortable.h"
#include "tallyhost/values.h"

namespace tallyhost {

// A fast hash map that keeps the order of insertion. A key is a number, time, decimal, string, optional or tuple of
// these. References to values last until the next insertion.
template <class Key, class Value>
class Map {
 public:
  using key_type = Key;
  using mapped_type = Value;

  std::size_t size() const { return values_.size(); }
  bool empty() const { return values_.empty(); }

  // For a tuple, write `map[std::tuple(currency, country)]`.
  template <class Given>
  Value& operator[](const Given& key) {
    const std::uint32_t row = row_of(key);
    if (row == values_.size()) values_.emplace_back();
    return values_[row];
  }

  // Null if the key is absent.
  template <class Given>
  const Value* find(const Given& key) const {
    const std::optional<std::uint32_t> row = index_.find(encode(key));
    return row ? &values_[*row] : nullptr;
  }

  void clear() {
    index_.clear();
    values_.clear();
    recent_.clear();
  }

  struct Iterator {
    const Map* map;
    std::size_t row;
    std::pair<Key, const Value&> operator*() const { return {map->key_at(row), map->values_[row]}; }
    void operator++() { ++row; }
    bool operator==(const Iterator&) const = default;
  };
  Iterator begin() const { return {this, 0}; }
  Iterator end() const { return {this, size()}; }

  std::vector<Key> keys() const {
    std::vector<Key> all;
    all.reserve(size());
    for (std::size_t row = 0; row < size(); ++row) all.push_back(key_at(row));
    return all;
  }

 protected:
  static constexpr bool kIntegerKey = detail::Ordered<Key>;

  template <class Given>
  auto encode(const Given& key) const {
    if constexpr (kIntegerKey) {
      return detail::to_ordered(detail::widen<Key>(key));
    } else if constexpr (std::is_same_v<Key, std::string>) {
      return std::string_view(key);
    } else {
      scratch_.clear();
      detail::put_sortable<Key>(scratch_, key);
      return std::string_view(scratch_);
    }
  }

  Key key_at(std::size_t row) const {
    if constexpr (kIntegerKey) {
      return detail::from_ordered<Key>(index_.key(row));
    } else if constexpr (std::is_same_v<Key, std::string>) {
      return Key(index_.key(row));
    } else {
      return detail::from_sortable<Key>(index_.key(row));
    }
  }

  // A cell of a string column is hashed once a chunk, not once a row.
  template <class Given>
  std::uint32_t row_of(const Given& key) {
    if constexpr (std::is_same_v<Given, Text>) {
      if (recent_.empty()) recent_.resize(kRecentTexts);
      Recent& recent = recent_[key.id() % kRecentTexts];
      if (recent.id != key.id()) recent = {key.id(), index_.insert(encode(key))};
      return recent.row;
    } else {
      return index_.insert(encode(key));
    }
  }

  std::conditional_t<kIntegerKey, detail::IntIndex<>, detail::BytesIndex<>> index_;
  std::vector<Value> values_;

 private:
  static constexpr std::size_t kRecentTexts = 128;
  struct Recent {
    std::uint64_t id = 0;
    std::uint32_t row = 0;
  };
  std::vector<Recent> recent_;
  mutable std::string scratch_;
};

}  // namespace tallyhost
