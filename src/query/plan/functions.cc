#include "query/plan/functions.h"

#include <ranges>

#include "base/contains.h"
#include "query/plan/builtins.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

using Args = std::span<const TermId>;
using Names = std::initializer_list<std::string_view>;

// Nulls are left out.
Result<TermId> extreme(Terms& terms, std::string sign, TermId a, TermId b) {
  // The first of equals wins, which shows only in the zeros of floats.
  if (terms.type(a).is_float() || terms.type(b).is_float()) sign += '=';
  const TermId beats = TH_TRY(terms.compare(sign, a, b));
  return terms.choose(TH_TRY(terms.join(Op::any, beats, TH_TRY(terms.is_null(b)))), a, b);
}

Result<TermId> choose_among(const Invocation& call) {
  const std::vector<TermId> read = TH_TRY(call.terms.reread_together(call.args));
  TermId result = read.back();
  for (const TermId arg : read | std::views::reverse | std::views::drop(1))
    result = TH_TRY(call.name == "coalesce" ? call.terms.coalesce(arg, result)
                                            : extreme(call.terms, call.name == "least" ? "<" : ">", arg, result));
  return result;
}

Result<TermId> nullif(const Invocation& call) {
  const TermId are_equal = TH_TRY(call.terms.compare("=", call.args[0], call.args[1]));
  return call.terms.choose(are_equal, TH_TRY(call.terms.null()), call.args[0]);
}

Result<TermId> count_nulls(const Invocation& call) {
  Terms& terms = call.terms;
  TermId count = TH_TRY(terms.integer(0));
  for (const TermId arg : call.args) {
    const TermId is_null = TH_TRY(terms.is_null(arg));
    const TermId counts = call.name == "num_nulls" ? is_null : TH_TRY(terms.negate(is_null));
    count = TH_TRY(terms.arithmetic('+', count, TH_TRY(terms.retype(counts, Type()))));
  }
  return count;
}

constexpr std::array kChoices{Builtin{"num_nulls num_nonnulls", 1, SIZE_MAX, count_nulls},
                              Builtin{"coalesce least greatest", 1, SIZE_MAX, choose_among},
                              Builtin{"nullif", 2, 2, nullif}};

// Any other value stays as it is, and a quoted constant is read where it is converted.
Result<TermId> parsed(Terms& terms, TermId id, Type type, std::string_view what) {
  if (terms.type(id).kind != Kind::text || terms[id].op == Op::constant) return id;
  if (type != kInstant) return terms.call(Function::from_text, {id}, what, {.type = type});
  TH_TRY(terms.check_hosts_know_zones(id, what));
  return terms.call(Function::from_text, {id}, what, {.type = type, .list = terms.transitions()});
}

// Its size is not checked: the value stays exact.
Result<TermId> cast_to_exact(Terms& terms, TermId id, std::optional<std::int64_t> scale) {
  constexpr std::string_view kWhat = "a cast to a number";
  if (scale == 0) id = TH_TRY(terms.reread(id, Type()));
  if (terms.type(id).kind == Kind::boolean) id = TH_TRY(terms.retype(id, Type()));
  if (!scale && terms.type(id).kind == Kind::text && !terms.constant_at(id))
    return unsupported("a cast of strings to numeric without a scale");
  id = TH_TRY(parsed(terms, id, {Kind::exact, static_cast<std::uint8_t>(scale.value_or(0))}, kWhat));
  id = TH_TRY(terms.as_quotient_if_float(TH_TRY(terms.number(id, kWhat))));
  return scale ? terms.to_exact(id, static_cast<int>(*scale)) : id;
}

}  // namespace

Result<std::int64_t> whole_number(const Terms& terms, TermId id, std::int64_t most, std::string_view what) {
  const Constant constant = terms.read(terms.constant_at(id).value_or(Constant()), Type()).value_or(Constant());
  if (constant.is_unknown() && constant.type.is_number()) return 1;
  const Int128 value = constant.value.value_or(-1);
  if (constant.type != Type() || value < 0 || value > most)
    return bad_sql("{} must be a whole number from 0 to {}", what, most);
  return static_cast<std::int64_t>(value);
}

Result<std::string> text_at(const Terms& terms, TermId id, std::string_view what, std::string_view sample) {
  const Constant constant = terms.constant_at(id).value_or(Constant());
  if (constant.is_unknown() && constant.type.kind == Kind::text) {
    std::ignore = TH_TRY(terms.read(constant, kText));
    return std::string(sample);
  }
  if (constant.type.kind != Kind::text || !constant.value) return bad_sql("{} must be a string in quotes", what);
  return constant.text;
}

Result<TermId> call_function(Terms& terms, const std::string& name, Args args, std::int64_t now_us) {
  static const auto* const kByName =
      new auto(by_name<Builtin>({kChoices, number_functions(), text_functions(), time_functions(), array_functions()}));
  const auto found = kByName->find(name);
  if (found == kByName->end()) return unsupported("the function " + name);
  const Builtin& builtin = *found->second;
  if (args.size() < builtin.least_args || args.size() > builtin.most_args)
    return bad_sql("{} cannot take {} arguments", name, args.size());
  return builtin.make({terms, name, args, now_us});
}

Result<TermId> cast(Terms& terms, const std::string& type, Args args) {
  const auto is = [&](Names names) { return contains(names, type); };
  const std::string what = "a cast to " + type;
  if (is({"numeric"}) && args.size() <= 3) {
    if (args.size() == 1) return cast_to_exact(terms, args[0], std::nullopt);
    return cast_to_exact(terms, args[0],
                         args.size() == 2 ? 0 : TH_TRY(whole_number(terms, args[2], kMostDigits, "a scale")));
  }
  if (is({"timestamp", "timestamptz"}) && args.size() == 2)
    return round_time(terms, TH_TRY(cast(terms, type, args.first(1))), TH_TRY(whole_number(terms, args[1], 6, what)));
  if (args.size() != 1) return unsupported(what + " with a size");
  if (is({"int2", "int4", "int8", "oid", "hugeint"})) {
    const bool is_float = terms.type(args[0]).kind == Kind::real;
    return is_float ? terms.call(Function::round_even, {args[0]}, what) : cast_to_exact(terms, args[0], 0);
  }
  if (is({"float4"})) return terms.call(Function::to_float4, {TH_TRY(cast(terms, "float8", args))}, what);
  if (is({"date"})) return date_of(terms, TH_TRY(parsed(terms, args[0], {Kind::date}, what)));
  if (is({"time"})) return time_of_day(terms, TH_TRY(parsed(terms, args[0], {Kind::time_of_day}, what)));
  const Type wanted{is({"float8", "double"}) ? Kind::real
                    : is({"timestamptz"})    ? Kind::time
                    : is({"timestamp"})      ? Kind::local_time
                    : is({"interval"})       ? Kind::interval
                    : is({"bool"})           ? Kind::boolean
                                             : Kind::unknown};
  if (wanted.kind == Kind::unknown) return unsupported(what);
  if (wanted.kind == Kind::boolean && terms.type(args[0]) == Type())
    return terms.compare("<>", args[0], TH_TRY(terms.integer(0)));
  return terms.convert(TH_TRY(parsed(terms, args[0], wanted, what)), wanted, what);
}

Result<TermId> to_text(Terms& terms, TermId id) {
  constexpr std::string_view kWhat = "a cast to text";
  const Kind kind = terms.type(id).kind;
  if (terms.type(id) == kText || kind == Kind::unknown) return terms.convert(id, kText, kWhat);
  const bool is_instant = kind == Kind::time;
  if (terms.type(id) == array_of(kInstant) && terms.has_zone()) id = TH_TRY(terms.convert(id, array_of(kText), kWhat));
  if (kind == Kind::text) return terms.call(Function::relabel, {id}, kWhat, {.type = kText});
  return terms.call(Function::to_text, {id}, kWhat,
                    {.high = {is_instant ? 1 : 0}, .list = is_instant ? terms.transitions() : Transitions()});
}

}  // namespace th::query
