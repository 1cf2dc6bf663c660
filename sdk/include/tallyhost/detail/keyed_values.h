#pragma once

#include <array>
#include <deque>
#include <string>
#include <vector>

#include "tallyhost/detail/key_index.h"
#include "tallyhost/detail/sortable.h"
#include "tallyhost/values.h"

namespace tallyhost::detail {

template <class T>
concept AnyText = std::is_same_v<T, Text> || std::is_same_v<T, std::optional<Text>>;

// Equal only for equal parts of a key, and never zero for a string.
inline std::uint64_t id_of(const Text& text) { return text.id(); }
inline std::uint64_t id_of(const std::optional<Text>& text) { return text ? text->id() : UINT64_MAX; }
std::uint64_t id_of(const Countable auto& number) { return static_cast<std::uint64_t>(to_int(number)); }

// The hash map under Map, Lookup and the tallies. It keeps the order of insertion.
template <class Key, class Value>
class KeyedValues {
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
    const KeyedValues* map;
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
  static constexpr bool kIntegerKey = Ordered<Key>;

  template <class Given>
  auto encode(const Given& key) const {
    if constexpr (kIntegerKey) {
      return to_ordered(widen<Key>(key));
    } else if constexpr (std::is_same_v<Key, std::string>) {
      return borrow(key);
    } else {
      scratch_.clear();
      put_sortable<Key>(scratch_, key);
      return std::string_view(scratch_);
    }
  }

  Key key_at(std::size_t row) const {
    if constexpr (kIntegerKey) {
      return from_ordered<Key>(index_.key(row));
    } else if constexpr (std::is_same_v<Key, std::string>) {
      return Key(index_.key(row));
    } else {
      return from_sortable<Key>(index_.key(row));
    }
  }

  // A key with cells of string columns is encoded and hashed about once a chunk, not once a row.
  template <class Given>
  std::uint32_t row_of(const Given& key) {
    if constexpr (Tuple<Given> && Tuple<Key>) {
      return std::apply([&](const auto&... parts) { return this->row_of_parts(key, parts...); }, key);
    } else {
      return row_of_parts(key, key);
    }
  }

  template <class Given, class... Parts>
  std::uint32_t row_of_parts(const Given& key, const Parts&... parts) {
    if constexpr ((AnyText<Parts> || ...) && ((AnyText<Parts> || Countable<Parts>) && ...)) {
      if (recent_.empty()) recent_.resize(kRecentKeys);
      const Ids ids{id_of(parts)...};
      std::uint64_t hash = 0;
      for (const std::uint64_t id : ids) hash = (hash + id) * QuickHash::kOdd;
      Recent& recent = recent_[hash >> (64 - std::countr_zero(kRecentKeys))];
      std::uint64_t difference = 0;
      for (std::size_t i = 0; i < ids.size(); ++i) difference |= ids[i] ^ recent.ids[i];
      if (difference != 0) recent = {ids, index_.insert(encode(key))};
      return recent.row;
    } else {
      return index_.insert(encode(key));
    }
  }

  std::conditional_t<kIntegerKey, IntIndex<>, BytesIndex<>> index_;
  // A vector of bool has no references to its elements.
  std::conditional_t<std::is_same_v<Value, bool>, std::deque<bool>, std::vector<Value>> values_;

 private:
  using Ids = std::array<std::uint64_t, kKeyParts<Key>>;
  static constexpr std::size_t kRecentKeys = Tuple<Key> ? 1024 : 128;
  struct Recent {
    Ids ids{};
    std::uint32_t row = 0;
  };
  std::vector<Recent> recent_;
  mutable std::string scratch_;
};

}  // namespace tallyhost::detail
