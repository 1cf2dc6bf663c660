#include <numbers>

#include "query/plan/array_terms.h"
#include "query/plan/builtins.h"
#include "query/plan/functions.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

Result<TermId> is_below_zero(Terms& terms, TermId number) {
  return terms.compare("<", number, TH_TRY(terms.integer(0)));
}

Result<TermId> abs(const Invocation& call) {
  Terms& terms = call.terms;
  const TermId number = TH_TRY(terms.number(call.args[0], call.name));
  const TermId zero = TH_TRY(terms.integer(0));
  // A float's zero may be negative. A quotient goes by its float, which even an Estimate of zero has.
  const TermId is_negative = TH_TRY(terms.within(number, -kUnbounded, terms.type(number).is_float() ? 0 : -1));
  return terms.choose(is_negative, TH_TRY(terms.arithmetic('-', zero, number)), number);
}

Result<TermId> sign(const Invocation& call) {
  Terms& terms = call.terms;
  const TermId number = TH_TRY(terms.number(call.args[0], call.name));
  const TermId above = TH_TRY(terms.retype(TH_TRY(terms.compare(">", number, TH_TRY(terms.integer(0)))), Type()));
  return terms.arithmetic('-', above, TH_TRY(terms.retype(TH_TRY(is_below_zero(terms, number)), Type())));
}

Result<TermId> round_as(Terms& terms, const std::string& name, TermId number, int digits) {
  if (name == "round") return terms.round(number, Rounding::nearest, digits);
  if (name != "trunc") return terms.round(number, name == "floor" ? Rounding::down : Rounding::up, digits);
  if (digits != 0 && terms.type(number).kind == Kind::real) return unsupported("trunc of a float with digits");
  const TermId up = TH_TRY(terms.round(number, Rounding::up, digits));
  const TermId down = TH_TRY(terms.round(number, Rounding::down, digits));
  return terms.choose(TH_TRY(is_below_zero(terms, number)), up, down);
}

Result<TermId> round(const Invocation& call) {
  Terms& terms = call.terms;
  const TermId number = TH_TRY(terms.number(call.args[0], call.name));
  const Constant given = call.args.size() == 1
                             ? Constant{Type(), 0}
                             : TH_TRY(terms.read(terms.constant_at(call.args[1]).value_or(Constant()), Type()));
  if (given.is_unknown())
    return terms.type(number).kind == Kind::real ? number : terms.constant(some_value(Terms::kAnyNumber));
  const Int128 digits = given.value.value_or(kUnbounded);
  if (given.type != Type() || digits > kMostDigits || digits < -Terms::kMostCellDigits) {
    return bad_sql("the digits of {} must be a whole number from -{} to {}", call.name, Terms::kMostCellDigits,
                   kMostDigits);
  }
  if (digits >= 0) return round_as(terms, call.name, number, static_cast<int>(digits));
  const TermId unit = TH_TRY(terms.integer(power_of_ten(static_cast<int>(-digits))));
  return terms.arithmetic('*', TH_TRY(round_as(terms, call.name, TH_TRY(terms.arithmetic('/', number, unit)), 0)),
                          unit);
}

Result<TermId> log(const Invocation& call) {
  const TermId of_last = TH_TRY(call.terms.call(Function::log10, {call.args.back()}, call.name));
  if (call.args.size() == 1) return of_last;
  return call.terms.arithmetic('/', of_last, TH_TRY(call.terms.call(Function::log10, {call.args[0]}, call.name)));
}

Result<TermId> div(const Invocation& call) {
  const TermId dividend = TH_TRY(call.terms.number(call.args[0], call.name));
  const auto [a, b] = TH_TRY(call.terms.unify(dividend, TH_TRY(call.terms.number(call.args[1], call.name)), call.name));
  if (call.terms.type(a).kind != Kind::exact) return bad_sql("div takes integers or decimals");
  return call.terms.call(Function::whole_quotient, {a, b}, call.name);
}

Result<TermId> shift(const Invocation& call) {
  Terms& terms = call.terms;
  const TermId number = TH_TRY(terms.convert(call.args[0], Type(), call.name));
  const TermId factor = TH_TRY(terms.integer(Int128{1} << TH_TRY(whole_number(terms, call.args[1], 62, "a shift"))));
  if (call.name == "<<") return terms.arithmetic('*', number, factor);
  return terms.round(TH_TRY(terms.arithmetic('/', number, factor)), Rounding::down, 0);
}

Result<TermId> convert_angle(const Invocation& call) {
  const TermId degree = TH_TRY(call.terms.constant({{Kind::real}, cell_of(std::numbers::pi / 180)}));
  return call.terms.arithmetic(call.name == "radians" ? '*' : '/', call.args[0], degree);
}

Result<TermId> atan(const Invocation& call) {
  return call.terms.call(Function::atan2, {call.args[0], TH_TRY(call.terms.integer(1))}, call.name);
}

// How many of an array's bounds it has reached.
Result<TermId> bucket_by_bounds(const Invocation& call) {
  Terms& terms = call.terms;
  const Constant array = terms.constant_at(TH_TRY(as_array(terms, call.args[1], call.name, terms.type(call.args[0]))))
                             .value_or(Constant());
  if (!array.value) return bad_sql("width_bucket takes constant bounds");
  TermId count = TH_TRY(terms.integer(0));
  for (const std::optional<std::string>& text : read_elements(array.text).value_or(Elements())) {
    if (!text) return bad_sql("width_bucket takes no null as a bound");
    const TermId bound = TH_TRY(terms.constant(TH_TRY(terms.read({kText, 0, *text}, element_of(array.type)))));
    count = TH_TRY(
        terms.arithmetic('+', count, TH_TRY(terms.retype(TH_TRY(terms.compare(">=", call.args[0], bound)), Type()))));
  }
  return count;
}

Result<TermId> width_bucket(const Invocation& call) {
  Terms& terms = call.terms;
  if (call.args.size() == 2) return bucket_by_bounds(call);
  if (call.args.size() == 3) return bad_sql("width_bucket cannot take 3 arguments");
  const auto [value, low, high, count] = std::tuple(call.args[0], TH_TRY(terms.number(call.args[1], call.name)),
                                                    TH_TRY(terms.number(call.args[2], call.name)), call.args[3]);
  const std::int64_t buckets = TH_TRY(whole_number(terms, count, INT32_MAX, "the number of buckets"));
  if (buckets == 0 || terms.constant_at(TH_TRY(terms.compare("<", low, high))).value_or(Constant()).value != 1)
    return bad_sql("width_bucket takes constant bounds that ascend, and at least one bucket");
  const TermId scaled = TH_TRY(terms.arithmetic('*', TH_TRY(terms.arithmetic('-', value, low)), count));
  const TermId place = TH_TRY(terms.arithmetic('/', scaled, TH_TRY(terms.arithmetic('-', high, low))));
  const TermId whole = TH_TRY(terms.round(place, Rounding::down, 0));
  const TermId before = TH_TRY(cast(terms, "int8", {&whole, 1}));
  const TermId capped = TH_TRY(terms.choose(TH_TRY(terms.compare(">=", value, high)), count, before));
  const TermId number = TH_TRY(terms.arithmetic('+', capped, TH_TRY(terms.integer(1))));
  return terms.choose(TH_TRY(terms.compare("<", value, low)), TH_TRY(terms.integer(0)), number);
}

constexpr std::array kBuiltins{
    Builtin{"abs", 1, 1, abs},
    Builtin{"sign", 1, 1, sign},
    Builtin{"round trunc", 1, 2, round},
    Builtin{"floor ceil ceiling", 1, 1, round},
    Builtin{"mod", 2, 2, [](const Invocation& call) { return call.terms.arithmetic('%', call.args[0], call.args[1]); }},
    Builtin{"&", 2, 2, plain_call<Function::bit_and>},
    Builtin{"|", 2, 2, plain_call<Function::bit_or>},
    Builtin{"<< >>", 2, 2, shift},
    Builtin{"div", 2, 2, div},
    Builtin{"width_bucket", 2, 4, width_bucket},
    Builtin{"sqrt", 1, 1, plain_call<Function::sqrt>},
    Builtin{"cbrt", 1, 1, plain_call<Function::cbrt>},
    Builtin{"exp", 1, 1, plain_call<Function::exp>},
    Builtin{"ln", 1, 1, plain_call<Function::ln>},
    Builtin{"log", 1, 2, log},
    Builtin{"log10", 1, 1, log},
    Builtin{"log2", 1, 1, plain_call<Function::log2>},
    Builtin{"power pow ^", 2, 2, plain_call<Function::power>},
    Builtin{"sin", 1, 1, plain_call<Function::sin>},
    Builtin{"cos", 1, 1, plain_call<Function::cos>},
    Builtin{"tan", 1, 1, plain_call<Function::tan>},
    Builtin{"asin", 1, 1, plain_call<Function::asin>},
    Builtin{"acos", 1, 1, plain_call<Function::acos>},
    Builtin{"atan", 1, 1, atan},
    Builtin{"atan2", 2, 2, plain_call<Function::atan2>},
    Builtin{"radians degrees", 1, 1, convert_angle},
    Builtin{"pi", 0, 0,
            [](const Invocation& call) { return call.terms.constant({{Kind::real}, cell_of(std::numbers::pi)}); }},
};

}  // namespace

std::span<const Builtin> number_functions() { return kBuiltins; }

}  // namespace th::query
