#pragma once

#include <optional>
#include <span>

#include "query/run/term.h"

namespace th::query {

// What holds for every value of a term that is not null. What is false or absent is only not known.
struct Facts {
  bool is_fixed = false;    // It rests on constants alone.
  bool is_of_row = false;   // It rests on a column, and not through an aggregate.
  bool is_divided = false;  // It is a quotient or rests on one, and not through an aggregate.
  bool is_never_zero = false;
  std::optional<int> decimals;  // It has no more digits after the point.
};

// `facts` are those of `terms`, which have the term's arguments.
Facts facts_of(const Term& term, std::span<const Term> terms, std::span<const Facts> facts);
// A bound for the values of an integer that is no input or aggregate, with its sign. `bits` are those of `terms`.
int bits_of(const Term& term, std::span<const Term> terms, std::span<const int> bits);

}  // namespace th::query
