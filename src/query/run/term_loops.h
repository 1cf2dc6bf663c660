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

// Choices, logic, tests of what are no texts but for lists, and the sums and products of what are no floats.
bool has_loop(const Term& term, Type first);

// Gives whether it may have set a flag. If not, the flags are left as they were.
bool run_loop(const Term& term, const Operands<std::int64_t>& operands);
bool run_loop(const Term& term, const Operands<Int128>& operands);

}  // namespace th::query
