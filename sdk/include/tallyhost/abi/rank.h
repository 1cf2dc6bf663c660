#pragma once

// The rules of a ranking, for guests and the runtime alike. Keys that pass all conditions compete within their group:
// the better score wins, and of equal scores the smaller key.

#include <compare>

#include "tallyhost/abi/messages.h"
#include "tallyhost/abi/partial.h"

namespace tallyhost::abi {

// A minimum of no values is 2^64, so that any value replaces it in a merge. Likewise a maximum of none is -2^64.
inline constexpr Wide kNoMinimum{0, 1};
inline constexpr Wide kNoMaximum{0, -1};

// What a key ranks by, given the cell of its first column. A key without a value ranks below all others.
inline Wide rank_of(Merge merge, Wide cell) { return merge == Merge::min && cell == kNoMinimum ? kNoMaximum : cell; }

// Below every cell of a partial.
inline constexpr Int128 kNoValue = -(Int128{1} << 120);

inline Int128 value_of(Merge merge, Wide cell) {
  return merge != Merge::sum && cell.carry != 0 ? kNoValue : cell.value();
}

inline bool passes(const Condition& condition, Int128 value) {
  using enum Compare;
  const Compare compare = condition.compare;
  if (value == kNoValue) return false;
  if (value == condition.value) return compare == eq || compare == le || compare == ge;
  return compare == ne || (value < condition.value ? compare == lt || compare == le : compare == gt || compare == ge);
}

// An exact fraction. A greater one is better, whichever way its ordering runs. With a denominator of zero it is no
// score, which is below all others.
struct Score {
  Int128 numerator = 0;
  Int128 denominator = 0;  // Not negative.

  friend std::weak_ordering operator<=>(const Score& a, const Score& b) {
    if (a.denominator == 0 || b.denominator == 0) return a.denominator <=> b.denominator;
    if (a.denominator == b.denominator) return a.numerator <=> b.numerator;
    return product(a.numerator, b.denominator) <=> product(b.numerator, a.denominator);
  }

 private:
  // The high and the low 128 bits. Both factors are within 2^112.
  static std::pair<Int128, __uint128_t> product(Int128 a, Int128 b) {
    const auto a_low = static_cast<std::uint64_t>(a);
    const auto b_low = static_cast<std::uint64_t>(b);
    const Int128 middle = (a >> 64) * b_low + (b >> 64) * a_low + static_cast<Int128>(__uint128_t{a_low} * b_low >> 64);
    return {(a >> 64) * (b >> 64) + (middle >> 64), static_cast<__uint128_t>(a) * static_cast<__uint128_t>(b)};
  }
};

// From the value_of() the ordering's two columns.
inline Score score_of(const Ordering& ordering, Int128 first, Int128 second) {
  if (first == kNoValue) return {};
  Score score{ordering.formula == Formula::difference ? first - second : first,
              ordering.formula == Formula::ratio ? second : 1};
  if (ordering.ascending != (score.denominator < 0)) score.numerator = -score.numerator;
  if (score.denominator < 0) score.denominator = -score.denominator;
  return score;
}

// The bytes of a key's first parts. A key that is cut short is a group of its own.
inline std::string_view group_of(std::span<const KeyPart> parts, std::string_view key) {
  std::size_t end = 0;
  for (const KeyPart part : parts) {
    if (part >= KeyPart::optional_number) {
      ++end;
      if (end > key.size() || key[end - 1] == 0) continue;
    }
    if (part == KeyPart::number || part == KeyPart::optional_number) {
      end += sizeof(std::int64_t);
      continue;
    }
    while (end + 1 < key.size() && (key[end] | key[end + 1]) != 0) ++end;
    end += 2;
  }
  return {key.data(), std::min(end, key.size())};
}

}  // namespace tallyhost::abi
