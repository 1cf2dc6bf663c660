#pragma once

#include <absl/strings/str_split.h>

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
std::span<const Builtin> array_functions();

template <class Named>
std::map<std::string, const Named*> by_name(std::initializer_list<std::span<const Named>> lists) {
  std::map<std::string, const Named*> named;
  for (const std::span<const Named> list : lists) {
    for (const Named& function : list) {
      for (const auto name : absl::StrSplit(std::string(function.names), ' ')) named.emplace(name, &function);
    }
  }
  return named;
}

// One that is only an Op::call.
template <Function Called>
Result<TermId> plain_call(const Invocation& call) {
  return call.terms.call(Called, {call.args.begin(), call.args.end()}, call.name);
}

// The value of a constant that must be a string. A placeholder has the value `sample`.
Result<std::string> text_at(const Terms& terms, TermId id, std::string_view what, std::string_view sample = "");
Result<TermId> date_of(Terms& terms, TermId time);
Result<TermId> time_of_day(Terms& terms, TermId time);
// To so many digits of a second.
Result<TermId> round_time(Terms& terms, TermId time, std::int64_t digits);

}  // namespace th::query
