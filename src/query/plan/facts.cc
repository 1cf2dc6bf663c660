#include "query/plan/facts.h"

#include <algorithm>

#include "query/run/calls.h"

namespace th::query {
namespace {

bool is_known(const Term& term) { return term.op == Op::constant && term.list.empty(); }

bool is_zero_test(const Term& test, TermId subject) {
  return test.op == Op::within && test.args[0] == subject && test.low.value() == 0 && test.high.value() == 0;
}

// As in nullif(x, 0).
bool leaves_out_zero(const Term& term, std::span<const Term> terms) {
  return term.op == Op::choose && terms[term.args[1]].op == Op::null && is_zero_test(terms[term.args[0]], term.args[2]);
}

std::optional<int> decimals_of(const Term& term, std::span<const TermId> values, std::span<const Facts> facts) {
  if (term.type.kind == Kind::exact || term.op == Op::null) return term.type.scale;
  if (term.type.kind != Kind::quotient || values.empty() || term.op == Op::divide) return std::nullopt;
  if (term.op == Op::round) return static_cast<int>(term.high.low);
  int decimals = 0;
  for (const TermId value : values) {
    const std::optional<int> own = facts[value].decimals;
    if (!own) return std::nullopt;
    decimals = term.op == Op::multiply ? decimals + *own : std::max(decimals, *own);
  }
  return decimals <= kMostDigits ? std::optional(decimals) : std::nullopt;
}

}  // namespace

Facts facts_of(const Term& term, std::span<const Term> terms, std::span<const Facts> facts) {
  // The arguments of an input say only what it rests on.
  const std::span<const TermId> args = std::span(term.args).first(term.op == Op::input ? 0 : term.args.size());
  const std::span<const TermId> values = args.subspan(term.op == Op::choose ? 1 : 0);
  const auto all = [&](std::span<const TermId> some, bool Facts::* fact) {
    return !some.empty() && std::ranges::all_of(some, [&](TermId arg) { return facts[arg].*fact; });
  };
  const auto any = [&](bool Facts::* fact) {
    return std::ranges::any_of(values, [&](TermId arg) { return facts[arg].*fact; });
  };
  const bool is_null = term.op == Op::null;
  const bool keeps_non_zero = term.op == Op::to_real || term.op == Op::multiply || term.op == Op::divide ||
                              term.op == Op::choose || term.op == Op::coalesce;
  return {
      .is_fixed = is_null || term.op == Op::constant || all(args, &Facts::is_fixed),
      .is_of_row = term.op == Op::input || any(&Facts::is_of_row),
      .is_divided = term.type.kind == Kind::quotient || any(&Facts::is_divided),
      .is_never_zero = is_null || (term.op == Op::constant && comparable(term.low.value(), term.type) != 0) ||
                       (term.op == Op::aggregate && term.high.low == 1) || leaves_out_zero(term, terms) ||
                       (keeps_non_zero && all(values, &Facts::is_never_zero)),
      .decimals = decimals_of(term, values, facts),
  };
}

int bits_of(const Term& term, std::span<const Term> terms, std::span<const int> bits) {
  const auto arg = [&](std::size_t place) { return bits[term.args[place]]; };
  if (term.type.is_time() || term.type.kind == Kind::interval) return 64;
  switch (term.op) {
    case Op::call:
      if (!is_call(term, Function::whole_quotient)) return is_call(term, Function::from_text) ? 128 : 64;
      return is_known(terms[term.args[1]]) ? std::clamp(arg(0) - arg(1) + 3, 2, arg(0) + 1) : arg(0) + 1;
    case Op::constant:
      if (!term.list.empty()) return static_cast<int>(term.list.back());
      return term.low.value() != term.low.low ? 128
                                              : 1 + std::bit_width<std::uint64_t>(term.low.low ^ term.low.low >> 63);
    case Op::null:
      return 1;
    case Op::part_of_time:
      return 32;
    case Op::add:
    case Op::subtract:
      return std::max(arg(0), arg(1)) + 1;
    case Op::multiply:
      return is_known(terms[term.args[1]]) && terms[term.args[1]].low.value() == 1 ? arg(0) : arg(0) + arg(1);
    case Op::remainder:
      return std::min(arg(0), arg(1));
    case Op::coalesce:
      return std::max(arg(0), arg(1));
    case Op::choose:
      return std::max(arg(1), arg(2));
    default:
      return term.type.kind == Kind::boolean ? 2 : 128;
  }
}

}  // namespace th::query
