#pragma once

#include <bit>
#include <cmath>

#include "base/result.h"
#include "tallyhost/abi/partial.h"

namespace th::query {

using abi::Int128;

// Every value is one integer.
enum class Kind : std::uint8_t {
  exact,  // An integer or a decimal, without its point.
  real,   // See cell_of().
  boolean,
  text,      // A code of a dictionary.
  time,      // An instant, in microseconds since 1970.
  date,      // The time at which it begins.
  interval,  // Microseconds, with 24 hours for a day. A constant has its months and its days in `high`.
  unknown,   // Only the word NULL.
  // Of exact numbers, or computed from such quotients and exact numbers. It is the nearest `real`, beside which the
  // evaluator keeps the exact value. As a key or in a relation it is a text: see packing_step.h.
  quotient,
  local_time,   // What a clock shows, as if it were in UTC.
  time_of_day,  // Microseconds since midnight.
};

struct Type {
  Kind kind = Kind::exact;
  std::uint8_t scale = 0;  // For that of a text, see arrays.h.

  bool is_float() const { return kind == Kind::real || kind == Kind::quotient; }
  bool is_number() const { return kind == Kind::exact || is_float(); }
  bool is_time() const { return kind == Kind::time || kind == Kind::date || kind == Kind::local_time; }
  bool operator==(const Type&) const = default;
};

inline constexpr Type kInstant{Kind::time};
inline constexpr Type kLocalTime{Kind::local_time};

inline constexpr int kMostDigits = 36;
// Beyond every value. One that leaves a host must also fit 64 bits.
inline constexpr Int128 kUnbounded = Int128{1} << 120;

template <class Number>
bool fits(Int128 value, Type type) {
  if (sizeof(Number) == sizeof(std::int64_t) || type.is_time() || type.kind == Kind::interval)
    return value == static_cast<std::int64_t>(value);
  return value > -kUnbounded && value < kUnbounded;
}

constexpr Int128 power_of_ten(int digits) {
  Int128 power = 1;
  while (digits-- > 0) power *= 10;
  return power;
}

// An integer that compares as the number does in SQL: both zeros are one, and NaN is equal to itself and above all.
inline std::int64_t ordered(double number) {
  const auto bits = std::bit_cast<std::int64_t>(number);
  const std::int64_t magnitude = bits & INT64_MAX;
  return std::isnan(number) ? INT64_MAX : bits < 0 ? -magnitude : magnitude;
}
// A float keeps the sign of a zero wherever it is carried, as a division shows it. Comparisons and hashes pass over the
// sign. What stands for several values, as a group's key or a minimum does, has lost it, so their order does not count.
inline constexpr std::int64_t kNegativeZero = INT64_MIN;
inline std::int64_t cell_of(double number) {
  return std::bit_cast<std::int64_t>(number) == kNegativeZero ? kNegativeZero : ordered(number);
}
// From cell_of() to ordered(), for whatever compares or groups a value.
template <class Number>
Number comparable(Number cell, Type type) {
  return type.is_float() && cell == kNegativeZero ? 0 : cell;
}
// The exact value of a quotient has only one zero.
inline Int128 printable(Int128 cell, Type type) { return type.kind == Kind::quotient ? comparable(cell, type) : cell; }
inline double real_of(Int128 value) {
  constexpr std::uint64_t kSign = std::uint64_t{1} << 63;
  const auto bits = static_cast<std::uint64_t>(value);
  return std::bit_cast<double>((bits & kSign) != 0 ? -bits | kSign : bits);
}

// Unless it says otherwise, an operation is null if one of its arguments is.
enum class Op : std::uint8_t {
  // Without arguments.
  input,      // The one numbered `low`. While a query is planned, a window or a subquery has those that it rests on.
  aggregate,  // Likewise, with `high` 1 if it is never zero. Only while a query is planned.
  constant,   // `low`, or its one text.
  null,
  // With one.
  to_real,       // To the nearest float, or to a quotient. `low` is 1. With `high` 1, by a float's printed digits.
  round,         // To `high` digits after the point, in the Rounding `low`.
  within,        // From `low` to `high`, both included.
  listed,        // In `list` or `texts`, which ascend.
  like,          // Matches its one text.
  is_null,       // Never null.
  negation,      //
  bucket,        // The start of its period. Those are `low` microseconds long, and one starts at `high`.
  month_bucket,  // The same for periods of `low` months, of which one starts with the year 2000.
  part_of_time,  // The TimePart `low`.
  // With two. Both have one type, but for the scales of `multiply` and `divide`.
  add,
  subtract,
  multiply,
  divide,     // Gives a real or a quotient. `low` is 1, unless it divides floats by a constant other than zero.
  remainder,  // Null if the second is zero, which Terms::arithmetic() rules out, as it does for a division.
  less,
  equal,
  all,       // False if either is, whatever the other.
  any,       // Likewise true.
  coalesce,  // The second if the first is null.
  // With three.
  choose,  // The second if the first is true, and else the third.
  // With up to three. No plan has it before level 3.
  call,  // The Function `low`.
};

// Of any but a call.
constexpr std::size_t arity_of(Op op) { return op <= Op::null ? 0 : op < Op::add ? 1 : op < Op::choose ? 2 : 3; }

enum class Rounding : std::uint8_t { nearest, down, up };  // A half goes away from zero.

using TermId = std::uint32_t;

// One operation of an expression. It lies in a list, in which its arguments come before it. Sent between nodes, and
// stored with the recipes of slices.
struct Term {
  Op op = Op::null;
  Type type;
  bool nullable = false;
  std::vector<TermId> args;
  abi::Wide low;
  abi::Wide high;
  std::vector<std::int64_t> list;
  std::vector<std::string> texts;

  bool operator==(const Term&) const = default;
};

// Of one query. Each takes 18 KiB while rows are read, and a quotient 32 KiB more.
inline constexpr std::size_t kMostTerms = 1024;

}  // namespace th::query
