#pragma once

#include "tallyhost/detail/join_check.h"
#include "tallyhost/detail/keyed_values.h"

namespace tallyhost {

// A fast hash map that keeps the order of insertion. A key is a number, time, decimal, string, optional or tuple of
// these. References to values last until the next insertion.
template <class Key, class Value>
class Map : detail::KeyedValues<Key, Value> {
  using Base = detail::KeyedValues<Key, Value>;

 public:
  using key_type = Key;
  using mapped_type = Value;
  using Base::empty;
  using Base::keys;
  using Base::size;

  // For a tuple, write `map[std::tuple(currency, country)]`.
  template <class Given>
  Value& operator[](const Given& key) {
    const std::size_t before = size();
    Value& value = Base::operator[](key);
    check_.template use<Key>(key, size() != before);
    return value;
  }

  // Null if the key is absent.
  template <class Given>
  const Value* find(const Given& key) const {
    check_.template use<Key>(key, false);
    return Base::find(key);
  }

  void clear() {
    Base::clear();
    check_.clear();
  }

  struct Iterator : Base::Iterator {
    bool operator==(const Iterator& other) const {
      const bool at_end = this->row == other.row;
      static_cast<const Map*>(this->map)->check_.list(!at_end);
      return at_end;
    }
  };
  Iterator begin() const { return {Base::begin()}; }
  Iterator end() const { return {Base::end()}; }

 private:
  mutable detail::JoinCheck check_;
};

}  // namespace tallyhost
