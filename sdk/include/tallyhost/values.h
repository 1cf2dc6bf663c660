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
#include "tallyhost/detail/exactly.h"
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

// Sums and differences of decimals with one scale are exact, or end the call.
template <int Scale, detail::Integer A, detail::Integer B>
constexpr auto operator+(Decimal<Scale, A> a, Decimal<Scale, B> b) {
  Decimal<Scale, std::common_type_t<A, B>> sum;
  if (__builtin_add_overflow(a.units, b.units, &sum.units)) detail::fail_to_fit();
  return sum;
}
template <int Scale, detail::Integer A, detail::Integer B>
constexpr auto operator-(Decimal<Scale, A> a, Decimal<Scale, B> b) {
  Decimal<Scale, std::common_type_t<A, B>> difference;
  if (__builtin_sub_overflow(a.units, b.units, &difference.units)) detail::fail_to_fit();
  return difference;
}
template <int Scale, detail::Integer Units>
constexpr auto operator-(Decimal<Scale, Units> a) {
  return Decimal<Scale, Units>{} - a;
}

// An integer argument within bounds. It is required unless it has an initial value.
template <std::int64_t Lowest, std::int64_t Highest = INT64_MAX>
class Int {
 public:
  static constexpr std::int64_t kLowest = Lowest;
  static constexpr std::int64_t kHighest = Highest;

  Int() = default;
  Int(std::int64_t value) : value_(value), set_(true) {}
  Int(detail::Number auto value) : Int(detail::exact_number<std::int64_t>(value)) {}
  operator std::int64_t() const { return value_; }
  // A cast keeps the value too, or ends the call. `std::optional<int>::value_or(k)` hides one.
  template <std::integral Narrower>
    requires(sizeof(Narrower) < sizeof(std::int64_t) && !std::is_same_v<Narrower, bool>)
  explicit operator Narrower() const {
    return detail::exact_number<Narrower>(value_);
  }
  bool has_value() const { return set_; }

 private:
  std::int64_t value_ = Lowest;
  bool set_ = false;
};

// A string argument that a route's path may bind, since it is the same whether or not a proxy decodes it. It has ASCII
// letters, digits and - . _ ~ only, and is neither empty nor "." nor "..".
struct Slug : std::string {};

// An optional argument that lists values of the partition column: absent means all, and empty means none. Each host
// gets only its own keys, through Plan::keys(), so the functions on the hosts cannot read the list.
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
    if (withheld_) detail::fail_in_function("cannot read Keys: use a std::vector for a list that it needs");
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
struct NotNull : std::type_identity<T> {};
template <class T>
struct NotNull<std::optional<T>> : std::type_identity<T> {};
template <class T>
concept Vector = abi::shape::is<T, std::vector>;
template <class T>
concept Tuple = abi::shape::is<T, std::tuple> || abi::shape::is<T, std::pair>;
template <class Key>
inline constexpr std::size_t kKeyParts = std::tuple_size_v<std::conditional_t<Tuple<Key>, Key, std::tuple<Key>>>;
template <class T>
concept Stringy = std::is_convertible_v<const T&, std::string_view> && !std::is_null_pointer_v<T>;
template <class T>
concept OwnedString = std::derived_from<T, std::string>;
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

// Types that one integer stands for, in the same order.
template <class T>
concept Countable = Integer<T> || std::is_enum_v<T> || AnyDecimal<T> || AnyInt<T> || AnyTime<T> || AnyDuration<T>;

// That integer, in its own width.
template <Countable T>
auto count_of(const T& value) {
  if constexpr (AnyDecimal<T>) {
    return count_of(value.units);
  } else if constexpr (AnyTime<T>) {
    return count_of(value.time_since_epoch());
  } else if constexpr (AnyDuration<T>) {
    static_assert(Integer<typename T::rep>, "use a duration of integers, or its count() as a double");
    return value.count();
  } else if constexpr (std::is_enum_v<T>) {
    return static_cast<std::underlying_type_t<T>>(value);
  } else if constexpr (AnyInt<T>) {
    return static_cast<std::int64_t>(value);
  } else {
    return value;
  }
}
template <Countable T>
using CountOf = decltype(count_of(std::declval<T>()));

template <Countable T>
T from_count(Integer auto count) {
  const auto fitted = exact_number<CountOf<T>>(count);
  if constexpr (AnyDecimal<T>) {
    return {fitted};
  } else if constexpr (AnyTime<T>) {
    return T(typename T::duration(fitted));
  } else {
    return static_cast<T>(fitted);
  }
}

// The one conversion at every door of the SDK. It keeps the value, or does not compile, or ends the call.
template <class T, class Given>
T exactly(const Given& value) {
  static_assert(std::is_convertible_v<const Given&, T>,
                "this value is of another kind than its key, measure or column");
  static_assert(!Number<T> || !std::is_pointer_v<std::decay_t<Given>>, "a string is no number, nor true or false");
  if constexpr (std::is_same_v<T, Given>) {
    return value;
  } else if constexpr (Number<T> && Number<Given>) {
    return exact_number<T>(value);
  } else if constexpr (Number<T> && Countable<Given>) {
    return exact_number<T>(count_of(value));
  } else if constexpr (AnyInt<T>) {
    return exactly<std::int64_t>(value);
  } else if constexpr ((AnyTime<T> && AnyTime<Given>) || (AnyDuration<T> && AnyDuration<Given>)) {
    CountOf<T> count{};
    if (__builtin_mul_overflow(count_of(value), std::ratio_divide<typename Given::period, typename T::period>::num,
                               &count)) {
      fail_to_fit();
    }
    return from_count<T>(count);
  } else {
    return value;
  }
}

template <Countable T>
std::int64_t to_int(const T& value) {
  return exact_number<std::int64_t>(count_of(value));
}

template <Countable T>
T from_int(std::int64_t value) {
  return from_count<T>(value);
}

// Whether all 64 bits count upwards, as those of a hash do.
template <class T>
concept Unsigned64 = Countable<T> && std::is_unsigned_v<CountOf<T>> && sizeof(CountOf<T>) == 8;

// An int64 that sorts like the value among those of its type. Of doubles there is one zero, and one NaN, above all
// numbers.
template <class T>
std::int64_t to_ordered(const T& value) {
  if constexpr (std::floating_point<T>) {
    if (std::isnan(value)) return INT64_MAX;
    const auto bits = std::bit_cast<std::int64_t>(exact_number<double>(value) + 0.0);
    return bits < 0 ? bits ^ INT64_MAX : bits;
  } else if constexpr (Unsigned64<T>) {
    return static_cast<std::int64_t>(count_of(value)) ^ INT64_MIN;
  } else {
    return to_int(value);
  }
}

template <class T>
T from_ordered(std::int64_t value) {
  if constexpr (std::floating_point<T>) {
    return static_cast<T>(std::bit_cast<double>(value < 0 ? value ^ INT64_MAX : value));
  } else if constexpr (Unsigned64<T>) {
    return from_count<T>(static_cast<std::uint64_t>(value ^ INT64_MIN));
  } else {
    return from_int<T>(value);
  }
}

template <class T>
concept Ordered = Countable<T> || std::floating_point<T>;

// Converts a key. Where the types show that it may well not fit, that is not left for a call to find.
template <class T, class Given>
T widen(const Given& value) {
  static_assert(
      !std::integral<T> || (!std::floating_point<Given> && (!std::integral<Given> || sizeof(Given) <= sizeof(T))),
      "this value may not fit the type of the key: widen the key or cast the value");
  return exactly<T>(value);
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

// A cast that keeps its number, or ends the call.
template <detail::Number T, detail::Number Given>
constexpr T exact_cast(Given value) {
  if (!detail::fits<T>(value))
    fail("exact_cast() got a number that does not fit its type; a long has 32 bits here", abi::Failure::overflow);
  return static_cast<T>(value);
}
template <detail::Number T>
T exact_cast(detail::AnyInt auto value) {
  return exact_cast<T>(detail::count_of(value));
}

}  // namespace tallyhost
