#pragma once

#include "query/run/cells.h"
#include "query/run/term.h"

// The operations that most rows go through, as loops without branches, for the machine's widest instructions.
namespace th::query {

template <class Number>
struct Operands {
  std::array<Cells<Number>, 3> args;
  Type first;  // The type of the first.
  std::span<Number> values;
  std::uint8_t* flags = nullptr;
};

// Choices, logic, tests of what are no texts but for lists, sums and products, and the quotients of floats.
bool has_loop(const Term& term, Type first);

// Gives whether it may have set a flag. If not, the flags are left as they were.
bool run_loop(const Term& term, const Operands<std::int64_t>& operands);
bool run_loop(const Term& term, const Operands<Int128>& operands);

void cells_of_reals(std::span<const double> reals, std::int64_t* out);
// Bit `code - first` of the mask, for codes less than 64 above the first.
void test_codes(std::span<const std::int64_t> codes, std::int64_t first, std::uint64_t mask, std::int64_t* out);
// The values that have no flag, and zeros for the others.
void zero_flagged(Cells<std::int64_t> cells, std::span<std::int64_t> out);

// origin + (value * factor - origin) / divisor * unit, where the division is rounded.
struct Division {
  // If nothing in it is as large, a division of floats gives the right whole number.
  static constexpr std::int64_t kExactBelow = std::int64_t{1} << 51;

  std::int64_t factor = 1;
  std::int64_t divisor = 1;  // Positive.
  Rounding rounding = Rounding::down;
  std::int64_t origin = 0;
  std::int64_t unit = 1;
};
void divide_all(const Division& division, std::span<const std::int64_t> values, std::int64_t* out);

// The digit of a row is (value - least) >> shift, or from `values` on its flags.
struct Digits {
  std::int64_t least = 0;
  int shift = 0;
  std::uint16_t values = 0;
  std::uint16_t base = 0;
};
// Appends a digit to each number.
void append_digits(const Digits& digits, Cells<std::int64_t> cells, std::span<std::uint16_t> numbers);

}  // namespace th::query
