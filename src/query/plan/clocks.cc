#include "query/plan/clocks.h"

#include "base/contains.h"
#include "query/plan/context.h"

namespace th::query {
namespace {

using Form = Syntax::Kind;
using Names = std::initializer_list<std::string_view>;

Clock of_type(std::string_view name) {
  return name == "timestamptz" ? Clock::instant : name == "timestamp" ? Clock::local : Clock::unknown;
}

}  // namespace

Result<Clock> Clocks::of(const Syntax& value, Bind bind) const {
  if (context_.terms.has_zone())
    return context_.terms.type(TH_TRY(bind(value))).kind == Kind::time ? Clock::instant : Clock::local;
  if (value.kind == Form::cast) return of_type(value.name);
  const bool is_column = value.is_keyword && !context_.terms.constant_at(TH_TRY(bind(value)));
  if (value.kind == Form::column || is_column) return of_term(TH_TRY(bind(value)));
  if (value.kind == Form::function) return of_function(value, bind);
  if (value.kind != Form::sign || value.args.size() != 2) return Clock::unknown;
  // The other operand is an interval.
  const std::size_t side = context_.terms.type(TH_TRY(bind(value.args[0]))).is_time() ? 0 : 1;
  if (context_.terms.type(TH_TRY(bind(value.args[side]))).kind == Kind::date) return Clock::local;
  return of(value.args[side], bind);
}

Result<Clock> Clocks::of_function(const Syntax& call, Bind bind) const {
  const auto is = [&](Names names) { return contains(names, call.name); };
  if (is({"now", "current_timestamp", "transaction_timestamp", "statement_timestamp", "to_timestamp",
          "make_timestamptz", "from_local_time"}))
    return Clock::instant;
  if (is({"localtimestamp", "to_local_time", "make_timestamp"})) return Clock::local;
  if (is({"date_trunc"}) && call.args.size() == 3) return Clock::instant;
  if (is({"date_trunc", "time_bucket", "date_bin"})) return of(call.args[1], bind);
  if (is({"min", "max", "first_value", "last_value"}) || (is({"lag", "lead"}) && call.args.size() < 3))
    return of(call.args[0], bind);
  if (is({"timezone"})) {
    const Clock before = TH_TRY(of(call.args[1], bind));
    return before == Clock::instant ? Clock::local : before == Clock::local ? Clock::instant : before;
  }
  if (!is({"coalesce", "least", "greatest"})) return Clock::unknown;
  std::set<Clock> clocks;
  for (const Syntax& arg : call.args) clocks.insert(TH_TRY(of(arg, bind)));
  return clocks.size() == 1 ? *clocks.begin() : Clock::unknown;
}

Clock Clocks::of_term(TermId id) const {
  const Term& term = context_.terms[id];
  if (term.type.kind != Kind::time || recast_.contains(id)) return Clock::unknown;
  if (const Column* const origin = context_.input_of(id).origin) {
    const auto has_origin = [&](TermId other) { return context_.input_of(other).origin == origin; };
    return std::ranges::any_of(recast_, has_origin) ? Clock::unknown : Clock::instant;
  }
  if (is_call(term, Function::to_local)) return Clock::local;
  if (is_call(term, Function::from_local)) return Clock::instant;
  const bool keeps_clock =
      term.op == Op::bucket || term.op == Op::month_bucket || term.op == Op::add || is_call(term, Function::add_months);
  return keeps_clock ? of_term(term.args[0]) : Clock::unknown;
}

void Clocks::note_cast(TermId id, std::string_view type) {
  if (of_type(type) != Clock::unknown && of_type(type) != of_term(id)) recast_.insert(id);
}

}  // namespace th::query
