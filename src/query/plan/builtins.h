#pragma once

#include "query/plan/terms.h"

// SQL's functions that are no aggregates, as makers of terms.
namespace th::query {

struct Invocation {
  Terms& terms;
  const std::string& name;
  std::span<const TermId> args;
  std::int64_t now_us = 0;
};

struct Builtin {
  std::string_view names;  // With spaces between them.
  std::size_t least_args = 0;
  std::size_t most_args = 0;
  Result<TermId> (*make)(const Invocation&) = nullptr;
};

std::span<const Builtin> number_functions();
std::span<const Builtin> text_functions();
std::span<const Builtin> time_functions();

// One that is only an Op::call.
template <Function Called>
Result<TermId> plain_call(const Invocation& call) {
  return call.terms.call(Called, {call.args.begin(), call.args.end()}, call.name);
}

// The value of a constant that must be a string. A placeholder has the value `sample`.
Result<std::string> text_at(const Terms& terms, TermId id, std::string_view what, std::string_view sample = "");
Result<TermId> date_of(Terms& terms, TermId time);

}  // namespace th::query
