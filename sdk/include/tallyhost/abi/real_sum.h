#pragma once

#include <array>
#include <bit>
#include <cmath>
#include <limits>

#include "tallyhost/abi/partial.h"

namespace tallyhost::abi {

// The arithmetic of an exact sum of doubles, for guests and the runtime alike.
//
// Every finite double is an integer multiple of 2^-1074. Limb i sums the parts that weigh 2^(32i) such units, and never
// carries into the next. Three more limbs count infinities and NaNs.
class RealSum {
 public:
  static constexpr std::size_t kLimbs = 73;
  using Limbs = std::array<Int128, kLimbs>;

  // Calls add(limb, value) up to twice.
  template <class Add>
  [[gnu::always_inline]] static void split(double number, Add add) {
    const auto bits = std::bit_cast<std::uint64_t>(number);
    const auto exponent = static_cast<std::int32_t>(bits >> 52 & 0x7ff);
    const std::uint64_t fraction = bits & ((std::uint64_t{1} << 52) - 1);
    const std::int64_t sign = bits >> 63 != 0 ? -1 : 1;
    if (exponent == 0x7ff) return add(fraction != 0 ? kNans : sign > 0 ? kPlusInfinities : kMinusInfinities, 1);
    const std::uint64_t mantissa = exponent == 0 ? fraction : fraction | std::uint64_t{1} << 52;
    if (mantissa == 0) return;
    const std::int32_t place = std::max(exponent - 1, 0);
    add(place / 32 + 1, sign * static_cast<std::int64_t>(mantissa >> (32 - place % 32)));
    add(place / 32, sign * static_cast<std::int64_t>(mantissa << (place % 32) & kDigit));
  }

  // Rounded once.
  static double value(Limbs limbs) {
    constexpr double kInfinity = std::numeric_limits<double>::infinity();
    if (limbs[kNans] != 0 || (limbs[kPlusInfinities] != 0 && limbs[kMinusInfinities] != 0)) return std::nan("");
    if (limbs[kPlusInfinities] != 0) return kInfinity;
    if (limbs[kMinusInfinities] != 0) return -kInfinity;
    Limbs digits = limbs;
    if (carry(digits)) return round(digits);
    for (Int128& limb : limbs) limb = -limb;
    carry(limbs);
    return -round(limbs);
  }

 private:
  static constexpr std::uint64_t kDigit = 0xffffffff;
  static constexpr std::int32_t kPlusInfinities = 70;
  static constexpr std::int32_t kMinusInfinities = 71;
  static constexpr std::int32_t kNans = 72;

  // Leaves a 32-bit digit in each limb. False if the number is negative.
  static bool carry(Limbs& limbs) {
    Int128 carried = 0;
    for (Int128& limb : limbs) {
      carried += limb;
      limb = carried & kDigit;
      carried >>= 32;
    }
    return carried == 0;
  }

  // The top three digits hold at least 65 bits, and one more bit stands for all below them, so converting rounds once.
  // A result too small for 53 bits lies in the lowest digits and is exact.
  static double round(const Limbs& digits) {
    std::size_t top = digits.size() - 1;
    while (top > 2 && digits[top] == 0) --top;
    Int128 leading = (digits[top] << 64 | digits[top - 1] << 32 | digits[top - 2]) << 1;
    for (std::size_t i = 0; i + 2 < top; ++i) leading |= digits[i] != 0 ? 1 : 0;
    return std::ldexp(static_cast<double>(leading), static_cast<int>(top - 2) * 32 - 1075);
  }
};

}  // namespace tallyhost::abi
