#pragma once

#include <boost/multiprecision/cpp_int.hpp>
#include <optional>
#include <span>

#include "query/run/term.h"

// Rational numbers, not always in lowest terms.
namespace th::query {

using Long = boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>, boost::multiprecision::et_off>;

// With parts of 64 bits, no operation below passes an Int128.
template <class Integer>
struct Ratio {
  Integer over;
  Integer under;
};

// From Op::add to Op::remainder.
template <class Integer>
Ratio<Integer> combined(Op op, const Ratio<Integer>& a, const Ratio<Integer>& b) {
  if (op == Op::multiply) return {a.over * b.over, a.under * b.under};
  const bool are_alike = a.under == b.under;
  const Integer first = are_alike ? a.over : a.over * b.under;
  const Integer second = are_alike ? b.over : b.over * a.under;
  if (op == Op::divide) return second < 0 ? Ratio<Integer>{-first, -second} : Ratio<Integer>{first, second};
  const Integer under = are_alike ? a.under : a.under * b.under;
  if (op == Op::remainder) return second == 0 ? Ratio<Integer>{} : Ratio<Integer>{first % second, under};
  return {op == Op::add ? first + second : first - second, under};
}

template <class Integer>
Ratio<Integer> rounded(const Ratio<Integer>& a, Rounding rounding, const Integer& unit) {
  const Integer over = a.over * unit;
  const Integer whole = over / a.under;
  const Integer rest = over - whole * a.under;
  const bool is_nearest = rounding == Rounding::nearest;
  const bool goes_up = is_nearest ? 2 * rest >= a.under : rounding == Rounding::up && rest > 0;
  const bool goes_down = is_nearest ? -2 * rest >= a.under : rounding == Rounding::down && rest < 0;
  return {whole + (goes_up ? 1 : 0) - (goes_down ? 1 : 0), unit};
}

double nearest_to(const Ratio<Long>& a);
// Of the longer part.
unsigned bits_of(const Ratio<Long>& a);
// Times 2^exponent.
Ratio<Long> scaled(Ratio<Long> a, int exponent);
// The exact value of a finite float, or of such a RealSum.
Ratio<Long> ratio_of(double number);
Ratio<Long> ratio_of_limbs(std::span<const Int128> limbs);

// A text that is the same for equal numbers, and whose bytes sort as the numbers do, whatever follows it. It has the
// terms of the continued fraction, of which every second one sorts the other way.
void append_packed(std::string& out, std::int64_t over, std::int64_t under);
void append_packed(std::string& out, const Ratio<Long>& a);
// Both are safe on any bytes. The second gives nothing if a part has no room.
Ratio<Long> unpack(std::string_view text);
std::optional<Ratio<Int128>> unpack_short(std::string_view text);

}  // namespace th::query
