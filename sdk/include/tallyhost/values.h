#pragma once

// The types of cells and arguments, beside int32_t, int64_t, double, bool, std::string and std::optional.

#include <chrono>
#include <cmath>
#include <compare>
#include <concepts>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "tallyhost/abi/partial.h"
#include "tallyhost/detail/host.h"
#include "tallyhost/text.h"

namespace tallyhost {

using abi::Int128;
using Time = std::chrono::sys_time<std::chrono::microseconds>;

// A cell of a decimal(p, Scale) column, or with Int128 a sum of them: 12.50 is Decimal<2>{1250}.
template <int Scale, class Units = std::int64_t>
struct Decimal {
  static_assert(Scale >= 0 && Scale <= 18);
  static constexpr int kScale = Scale;
  Units units = 0;
  auto operator<=>(const Decimal&) const = default;
};

// An integer argument within bounds. It is required unless it has an initial value.
template <std::int64_t Lowest, std::int64_t Highest = INT64_MAX>
class Int {
 public:
  static constexpr std::int64_t kLowest = Lowest;
  static constexpr std::int64_t kHighest = Highest;

  Int() = default;
  Int(std::int64_t value) : value_(value), set_(true) {}
  operator std::int64_t() const { return value_; }
  bool has_value() const { return set_; }

 private:
  std::int64_t value_ = Lowest;
  bool set_ = false;
};

// An optional argument that lists values of the partition column: absent means all, and empty means none. Each host
// gets only its own keys, through Plan::keys(), so a partition function cannot read the list.
template <class Key = std::int64_t, std::size_t Most = 10'000>
class Keys {
 public:
  using List = std::optional<std::vector<Key>>;
  static constexpr std::size_t kMost = Most;

  Keys() = default;
  Keys(List list) : list_(std::move(list)) {}
  static Keys withheld() {
    Keys keys;
    keys.withheld_ = true;
    return keys;
  }

  const List& list() const {
    if (withheld_) fail("Keys are only for making a plan: use a std::vector for a list that other code reads");
    return list_;
  }

 private:
  List list_;
  bool withheld_ = false;
};

namespace detail {

template <class T>
concept Optional = abi::shape::is<T, std::optional>;
template <class T>
concept Vector = abi::shape::is<T, std::vector>;
template <class T>
concept Tuple = abi::shape::is<T, std::tuple> || abi::shape::is<T, std::pair>;
template <class Key>
inline constexpr std::size_t kKeyParts = std::tuple_size_v<std::conditional_t<Tuple<Key>, Key, std::tuple<Key>>>;
template <class T>
concept Stringy = std::is_convertible_v<const T&, std::string_view> && !std::is_null_pointer_v<T>;
template <class T>
concept AnyDecimal = requires { T::kScale; };
template <class T>
concept AnyInt = requires { T::kLowest; };
template <class T>
concept AnyKeys = requires { T::kMost; };
template <class T>
concept AnyTime = abi::shape::is<T, std::chrono::time_point>;
template <class T>
concept AnyDuration = abi::shape::is<T, std::chrono::duration>;

// Types that one int64 stands for, in the same order.
template <class T>
concept Countable = std::integral<T> || std::is_enum_v<T> || AnyDecimal<T> || AnyInt<T> || AnyTime<T> || AnyDuration<T>;

template <Countable T>
std::int64_t to_int(const T& value) {
  if constexpr (AnyDecimal<T>) {
    return value.units;
  } else if constexpr (AnyTime<T>) {
    return value.time_since_epoch().count();
  } else if constexpr (AnyDuration<T>) {
    return value.count();
  } else {
    return static_cast<std::int64_t>(value);
  }
}

template <Countable T>
T from_int(std::int64_t value) {
  if constexpr (AnyDecimal<T>) {
    return {value};
  } else if constexpr (AnyTime<T>) {
    return T(from_int<typename T::duration>(value));
  } else if constexpr (AnyDuration<T>) {
    return T(static_cast<typename T::rep>(value));
  } else {
    return static_cast<T>(value);
  }
}

// As to_int(), and for a double an int64 that sorts like it. There is one zero, and one NaN, above all numbers.
template <class T>
std::int64_t to_ordered(const T& value) {
  if constexpr (std::floating_point<T>) {
    if (std::isnan(value)) return INT64_MAX;
    const auto bits = std::bit_cast<std::int64_t>(value + 0.0);
    return bits < 0 ? bits ^ INT64_MAX : bits;
  } else {
    return to_int(value);
  }
}

template <class T>
T from_ordered(std::int64_t value) {
  if constexpr (std::floating_point<T>) {
    return static_cast<T>(std::bit_cast<double>(value < 0 ? value ^ INT64_MAX : value));
  } else {
    return from_int<T>(value);
  }
}

template <class T>
concept Ordered = Countable<T> || std::floating_point<T>;

// Converts a key, but never so that two keys could become one.
template <class T, class Given>
T widen(const Given& value) {
  static_assert(
      !std::integral<T> || (!std::floating_point<Given> && (!std::integral<Given> || sizeof(Given) <= sizeof(T))),
      "this value may not fit the type of the key: widen the key or cast the value");
  return value;
}

constexpr std::int64_t power_of_ten(int exponent) { return exponent == 0 ? 1 : 10 * power_of_ten(exponent - 1); }

// A cell as a value of type T that outlives the chunk.
template <class T, class Cell>
T own(const Cell& cell) {
  if constexpr (Optional<Cell>) {
    return cell ? T(own<typename T::value_type>(*cell)) : T();
  } else if constexpr (std::is_same_v<Cell, Text>) {
    return T(cell.str());
  } else {
    return cell;
  }
}

}  // namespace detail
}  // namespace tallyhost
