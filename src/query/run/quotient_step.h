#pragma once

#include <span>

#include "query/run/cells.h"

namespace th::query {

// Computes one term that gives or takes quotients, for one batch in which it has been computed as floats already.
// Wherever the arguments have exact values, those decide. Elsewhere the float stays, as in a plan of level 3.
template <class Number>
class QuotientStep {
 public:
  struct Out {
    std::span<Number> values;
    std::uint8_t* flags = nullptr;
    Fraction* fractions = nullptr;  // If the term is a quotient.
  };

  static bool applies(const Term& term, std::span<const Term> terms) {
    if (term.args.empty() || term.op == Op::call) return false;
    const bool looks_at_value =
        term.op == Op::to_real || term.op == Op::round || term.op == Op::less || term.op == Op::equal;
    return term.type.kind == Kind::quotient || (looks_at_value && terms[term.args[0]].type.kind == Kind::quotient);
  }

  QuotientStep(const Term& term, std::span<const Term> terms, std::span<const Cells<Number>> cells, Out out,
               Fractions& fractions)
      : term_(term), terms_(terms), cells_(cells), out_(out), fractions_(fractions) {}

  // Gives whether it has set a flag.
  bool run() {
    for (std::size_t at = 0; at < out_.values.size(); ++at) {
      const Fraction exact = out_.flags[at] == 0 ? run_row(at) : Fraction();
      if (out_.fractions != nullptr) out_.fractions[at] = exact;
      if (fractions_.take_overflow()) overflow(at);
    }
    return has_overflown_;
  }

 private:
  const Cells<Number>& arg(std::size_t place) const { return cells_[term_.args[place]]; }

  Fraction exact_arg(std::size_t place, std::size_t at) {
    const Type type = terms_[term_.args[place]].type;
    if (type.kind == Kind::exact) return fractions_.of_decimal(arg(place).values[at], type.scale);
    return arg(place).fractions[at];
  }

  Fraction run_row(std::size_t at) {
    switch (term_.op) {
      case Op::to_real:
        if (term_.type.kind == Kind::real) return check_float(exact_arg(0, at), at);
        return term_.high.low == 1 ? fractions_.of_printed(real_of(arg(0).values[at])) : exact_arg(0, at);
      case Op::choose:
        return exact_arg(arg(0).flags[at] == 0 && arg(0).values[at] != 0 ? 1 : 2, at);
      case Op::coalesce:
        return exact_arg(arg(0).flags[at] == kNull ? 1 : 0, at);
      case Op::round:
        return round(at);
      default:
        return combine(exact_arg(0, at), exact_arg(1, at), at);
    }
  }

  Fraction check_float(Fraction exact, std::size_t at) {
    if (exact && !fractions_.has_float(exact)) overflow(at);
    return {};
  }

  Fraction combine(Fraction a, Fraction b, std::size_t at) {
    if (!a || !b) return {};
    if (term_.op != Op::less && term_.op != Op::equal) return with_float(fractions_.compute(term_.op, a, b), at);
    const std::strong_ordering order = fractions_.compare(a, b);
    out_.values[at] = (term_.op == Op::less ? order < 0 : order == 0) ? 1 : 0;
    return {};
  }

  // Of one that has only its float, 0.575 goes to 0.58, though the float is a little less.
  Fraction round(std::size_t at) {
    Fraction exact = exact_arg(0, at);
    if (!exact) exact = fractions_.of_printed(real_of(arg(0).values[at]));
    if (exact) exact = fractions_.round(exact, static_cast<Rounding>(term_.low.low), static_cast<int>(term_.high.low));
    if (term_.type.kind == Kind::quotient) return with_float(exact, at);
    const std::optional<Int128> units = exact ? fractions_.units_of(exact) : std::nullopt;
    out_.values[at] = static_cast<Number>(units.value_or(0));
    if (units != out_.values[at]) overflow(at);
    return {};
  }

  // A zero keeps the sign that floats have given it.
  Fraction with_float(Fraction exact, std::size_t at) {
    if (!exact) return exact;
    const double nearest = fractions_.nearest(exact);
    if (nearest != real_of(out_.values[at])) out_.values[at] = cell_of(nearest);
    return exact;
  }

  void overflow(std::size_t at) {
    out_.flags[at] = kOverflow;
    has_overflown_ = true;
  }

  const Term& term_;
  const std::span<const Term> terms_;
  const std::span<const Cells<Number>> cells_;
  const Out out_;
  Fractions& fractions_;
  bool has_overflown_ = false;
};

}  // namespace th::query
