#pragma once

#include "query/run/calls.h"
#include "query/run/evaluator.h"

namespace th::query {

// A quotient's cell is only its float, so it leaves its expression as a text: see append_packed(). Keys,
// joins, sorts, extremes and windows then treat it as any other string, and are exact.
//
// Computes Function::pack_quotient, its reverse or Function::quotient_rest for each batch.
template <class Number>
class PackingStep {
 public:
  static bool applies(const Term& term) {
    return is_call(term, Function::pack_quotient) || is_call(term, Function::unpack_quotient) ||
           is_call(term, Function::quotient_rest);
  }

  PackingStep(const Term& term, Fractions& fractions, Meter& meter)
      : term_(term), fractions_(fractions), meter_(meter) {}

  // `exact` is null unless it unpacks. Gives whether it has set a flag.
  Result<bool> run(std::span<const Cells<Number>> cells, std::span<Number> values, std::uint8_t* flags, Fraction* exact,
                   Dictionaries& dictionaries) {
    constexpr std::uint64_t kUnitsOfAValue = 500;
    const Cells<Number> given = cells[term_.args[0]];
    made_.clear();
    std::uint8_t all_flags = 0;
    for (std::size_t at = 0; at < values.size(); ++at) {
      flags[at] = given.flags[at];
      values[at] = 0;
      if (flags[at] == 0 && term_.type.kind == Kind::real) {
        flags[at] = take_rest(given.fractions[at], values[at]);
      } else if (flags[at] == 0 && exact == nullptr) {
        flags[at] = pack(given.fractions[at], dictionaries.codes, values[at]);
      } else if (flags[at] == 0) {
        const bool repeats = at != 0 && flags[at - 1] == 0 && given.values[at - 1] == given.values[at];
        exact[at] = repeats ? exact[at - 1]
                            : fractions_.of_packed(dictionaries.texts()[static_cast<std::int64_t>(given.values[at])]);
        if (fractions_.take_overflow() || !exact[at]) flags[at] = kOverflow;
        if (flags[at] == 0) values[at] = repeats ? values[at - 1] : cell_of(fractions_.nearest(exact[at]));
      }
      all_flags |= flags[at];
    }
    if (term_.type.kind == Kind::text) dictionaries.add(made_);
    TH_TRY(meter_.spend(values.size() * kUnitsOfAValue));
    return all_flags != 0;
  }

  std::size_t text_bytes() { return made_.bytes().capacity(); }

 private:
  // These two give its flags.
  std::uint8_t take_rest(Fraction value, Number& cell) const {
    if (!value) return kOverflow;
    const std::optional<double> rest = term_.high.low != 1                       ? fractions_.rest_of(value)
                                       : fractions_.has_usual_denominator(value) ? -1
                                                                                 : 1;
    cell = cell_of(rest.value_or(0));
    return rest ? 0 : kOverflow;
  }

  std::uint8_t pack(Fraction value, std::uint32_t first_code, Number& code) {
    if (!value) return kOverflow;
    fractions_.append_packed(made_.bytes(), value);
    code = first_code + made_.end_text();
    return 0;
  }

  const Term& term_;
  Fractions& fractions_;
  Meter& meter_;
  TextList made_;
};

}  // namespace th::query
