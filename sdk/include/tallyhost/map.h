#pragma once

#include "tallyhost/detail/join_check.h"
#include "tallyhost/detail/keyed_values.h"

namespace tallyhost {

// A fast hash map that keeps the order of insertion. A key is a number, time, decimal, string, optional or tuple of
// these. References to its keys and values last until it is cleared or destroyed.
template <class Key, class Value>
class Map : detail::KeyedValues<Key, Value> {
  using Base = detail::KeyedValues<Key, Value>;

 public:
  using key_type = Key;
  using mapped_type = Value;
  using Base::empty;
  using Base::size;
  using typename Base::value_type;

  Map(detail::Place place = {__builtin_LINE()}) : check_(place) {}

  // For a tuple, write `map[std::tuple(currency, country)]`.
  template <class Given>
  Value& operator[](const Given& key) {
    const std::size_t before = size();
    Value& value = Base::operator[](key);
    check_.use(key, size() != before);
    return value;
  }

  // Null if the key is absent.
  template <class Given>
  const Value* find(const Given& key) const {
    const Value* const value = Base::find(key);
    check_.use(key, false, value != nullptr);
    return value;
  }

  std::vector<Key> keys() const {
    check_.give_keys();
    return Base::keys();
  }

  void clear() {
    Base::clear();
    check_.clear();
  }

  struct Iterator : Base::Iterator {
    Iterator& operator++() {
      ++this->place;
      return *this;
    }
    Iterator operator++(int) { return {{this->map, this->place++}}; }
    bool operator==(const Iterator& other) const {
      const bool at_end = this->place == other.place;
      if (this->map != nullptr) static_cast<const Map*>(this->map)->check_.list(!at_end);
      return at_end;
    }
  };
  Iterator begin() const { return {Base::begin()}; }
  Iterator end() const { return {Base::end()}; }

 private:
  mutable detail::JoinCheck check_;
};

}  // namespace tallyhost
