#pragma once

#include <array>
#include <iterator>
#include <memory>
#include <string>
#include <vector>

#include "tallyhost/detail/key_index.h"
#include "tallyhost/detail/key_room.h"
#include "tallyhost/detail/sortable.h"
#include "tallyhost/detail/stable_vector.h"
#include "tallyhost/values.h"

namespace tallyhost::detail {

template <class T>
concept AnyText = std::is_same_v<T, Text> || std::is_same_v<T, std::optional<Text>>;

// Equal only for values that give the same Part of a key, and never zero for a string.
template <class Part, class Given>
std::uint64_t id_of(const Given& value) {
  if constexpr (std::is_same_v<Given, Text>) {
    return TextAccess::id(value);
  } else if constexpr (AnyText<Given>) {
    return value ? TextAccess::id(*value) : UINT64_MAX;
  } else {
    return static_cast<std::uint64_t>(to_ordered(widen<typename NotNull<Part>::type>(value)));
  }
}

// The hash map under Map, Lookup and the tallies. It keeps the order of insertion. As in a std::map, references to its
// keys, values and entries last until it is cleared or destroyed, and go with it when it is moved.
template <class Key, class Value>
class KeyedValues {
 public:
  using key_type = Key;
  using mapped_type = Value;
  using value_type = std::pair<Key, const Value&>;

  KeyedValues() = default;
  KeyedValues(const KeyedValues& other) : index_(other.index_), values_(other.values_) { decode_if_global(); }
  KeyedValues(KeyedValues&& other) noexcept { swap(other); }
  KeyedValues& operator=(KeyedValues other) noexcept {
    swap(other);
    return *this;
  }

  std::size_t size() const { return values_.size(); }
  bool empty() const { return values_.empty(); }

  // For a tuple, write `map[std::tuple(currency, country)]`.
  template <class Given>
  Value& operator[](const Given& key) {
    const std::uint32_t row = row_of(key);
    if (row == values_.size()) {
      values_.emplace_back();
      decode_if_global();
    }
    return values_[row];
  }

  // Null if the key is absent.
  template <class Given>
  const Value* find(const Given& key) const {
    LocalRoom room{};
    const std::optional<std::uint32_t> row = index_.find(encode(key, room));
    return row ? &values_[*row] : nullptr;
  }

  void clear() {
    index_.clear();
    entries_.clear();
    values_.clear();
    recent_.reset();
  }

  // Rows in the order in which they are to be listed. Null stands for the order of insertion.
  using Order = std::shared_ptr<const std::vector<std::uint32_t>>;

  struct Iterator {
    using iterator_category = std::forward_iterator_tag;
    using value_type = KeyedValues::value_type;
    using difference_type = std::ptrdiff_t;

    const KeyedValues* map = nullptr;
    std::size_t place = 0;
    Order order = nullptr;

    const value_type& operator*() const { return map->entry(order ? (*order)[place] : place); }
    const value_type* operator->() const { return &**this; }
    Iterator& operator++() {
      ++place;
      return *this;
    }
    Iterator operator++(int) { return {map, place++, order}; }
    bool operator==(const Iterator& other) const { return place == other.place; }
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
  // For encode(). Even unused room is a store, which costs a function its vector loop.
  using LocalRoom = std::conditional_t<kIntegerKey || std::is_same_v<Key, std::string>, std::nullptr_t, KeyRoom>;

  // A key as a partial has it: an integer, or bytes that may lie in `room`.
  template <class Given, class Room>
  [[gnu::always_inline]] static auto encode(const Given& key, Room& room) {
    if constexpr (kIntegerKey) {
      return to_ordered(widen<Key>(key));
    } else if constexpr (std::is_same_v<Key, std::string>) {
      return borrow(key);
    } else {
      room.clear();
      put_key<Key>(room, key);
      return std::string_view(room);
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

  // In partition(), a key with cells of string columns is encoded and hashed about once a chunk, not once a row.
  template <class Given>
  std::uint32_t row_of(const Given& key) {
    if constexpr (Tuple<Given> && Tuple<Key>) {
      static_assert(std::tuple_size_v<Key> == std::tuple_size_v<Given>, "this key has another number of parts");
      return [&]<std::size_t... I>(std::index_sequence<I...>) {
        return this->template row_of_parts<std::tuple_element_t<I, Key>...>(key, std::get<I>(key)...);
      }(std::make_index_sequence<kKeyParts<Key>>{});
    } else {
      return row_of_parts<Key>(key, key);
    }
  }

  template <class... KeyParts, class Given, class... Parts>
  std::uint32_t row_of_parts(const Given& key, const Parts&... parts) {
    if constexpr ((AnyText<Parts> || ...) && ((AnyText<Parts> || Countable<Parts>) && ...)) {
      if (TurnHeap::current() != nullptr) return index_.insert(encode(key, scratch_));
      if (!recent_) recent_ = std::make_unique<Recent[]>(kRecentKeys);
      const Ids ids{id_of<KeyParts>(parts)...};
      std::uint64_t hash = 0;
      for (const std::uint64_t id : ids) hash = (hash + id) * QuickHash::kOdd;
      Recent& recent = recent_[hash >> (64 - std::countr_zero(kRecentKeys))];
      std::uint64_t difference = 0;
      for (std::size_t i = 0; i < ids.size(); ++i) difference |= ids[i] ^ recent.ids[i];
      if (difference != 0) recent = {ids, index_.insert(encode(key, scratch_))};
      return recent.row;
    } else {
      return index_.insert(encode(key, scratch_));
    }
  }

  std::conditional_t<kIntegerKey, IntIndex<>, BytesIndex<>> index_;
  StableVector<Value> values_;

 private:
  const value_type& entry(std::size_t row) const {
    if (row >= size()) fail("an iterator over a tally or a Map is past its end");
    entries_.reserve(size());
    while (entries_.size() <= row) entries_.emplace_back(key_at(entries_.size()), values_[entries_.size()]);
    return entries_[row];
  }

  // row() and key() cannot write to a global, so its entries must be there before they loop over it.
  void decode_if_global() const {
    if (is_making_globals && !empty()) [[unlikely]] {
      [[clang::noinline]] entry(size() - 1);
    }
  }

  void swap(KeyedValues& other) noexcept {
    std::swap(index_, other.index_);
    values_.swap(other.values_);
    entries_.swap(other.entries_);
    recent_.swap(other.recent_);
  }

  using Ids = std::array<std::uint64_t, kKeyParts<Key>>;
  static constexpr std::size_t kRecentKeys = Tuple<Key> ? 1024 : 128;
  struct Recent {
    Ids ids{};
    std::uint32_t row = 0;
  };
  std::unique_ptr<Recent[]> recent_;
  mutable StableVector<value_type> entries_;  // Those of the first rows, decoded when an iterator first needs them.
  std::string scratch_;
};

}  // namespace tallyhost::detail
