#pragma once

#include <cmath>
#include <concepts>
#include <limits>
#include <type_traits>

#include "tallyhost/abi/partial.h"
#include "tallyhost/detail/host.h"

namespace tallyhost::detail {

template <class T>
concept Integer = std::integral<T> || std::is_same_v<T, abi::Int128> || std::is_same_v<T, __uint128_t>;
template <class T>
concept Number = Integer<T> || std::floating_point<T>;

[[noreturn, gnu::noinline, gnu::cold]] inline void fail_to_fit() {
  fail("a value does not fit the type of its key, measure or column", abi::Failure::overflow);
}

// The least power of two that no Whole reaches.
template <Integer Whole>
constexpr double limit_of() {
  double limit = 1;
  for (int bit = 0; bit < std::numeric_limits<Whole>::digits; ++bit) limit *= 2;
  return limit;
}

// Whether some T has this very value.
template <Number T, Number Given>
constexpr bool fits(Given value) {
  using From = std::numeric_limits<Given>;
  using To = std::numeric_limits<T>;
  if constexpr (From::digits <= To::digits && (To::is_signed || !From::is_signed) && (Integer<Given> || !Integer<T>)) {
    return true;
  } else if constexpr (Integer<T> && Integer<Given>) {
    const auto converted = static_cast<T>(value);  // NOLINT(bugprone-signed-char-misuse): the signs are compared.
    return static_cast<Given>(converted) == value && (converted < T{}) == (value < Given{});
  } else if constexpr (Integer<T>) {
    constexpr double kLimit = limit_of<T>();
    return value >= (To::is_signed ? -kLimit : 0) && value < kLimit &&
           static_cast<Given>(static_cast<T>(value)) == value;
  } else if constexpr (Integer<Given>) {
    constexpr double kLimit = limit_of<Given>();
    const auto converted = static_cast<T>(value);
    return converted < kLimit && static_cast<Given>(converted) == value;
  } else {
    return std::isnan(value) || static_cast<T>(value) == value;
  }
}

// The same number as a T, or the call ends.
template <Number T, Number Given>
[[gnu::always_inline]] inline T exact_number(Given value) {
  if (!fits<T>(value)) [[unlikely]] {
    fail_to_fit();
  }
  return static_cast<T>(value);
}

}  // namespace tallyhost::detail
