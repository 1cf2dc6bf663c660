// A term that fails ends the call only where its value is used. But a subquery's conditions and aggregates fail at
// once, so it must be told for which outer rows it is needed.

#include "query/plan/expressions.h"
#include "query/plan/filters.h"

namespace th::query {

using Form = Syntax::Kind;

Result<std::optional<TermId>> ExpressionBinder::guard_of(Place place, Owners of_divisors) {
  std::vector<TermId> conditions;
  for (const Path* part = place.path; part->parent != nullptr; part = part->parent) {
    const Syntax& whole = *part->parent->value;
    const auto arg = std::ranges::find(whole.args, part->value, [](const Syntax& one) { return &one; });
    if (arg == whole.args.end()) continue;
    place.path = part->parent;
    // Other tables would keep it from being joined to its own.
    const bool may_join = whole.kind == Form::all || place.clause == "ON";
    for (const TermId condition : TH_TRY(conditions_for(whole, arg - whole.args.begin(), place))) {
      if (!may_join || context_.rests_within(condition, of_divisors)) conditions.push_back(condition);
    }
  }
  return all_of(terms_, conditions);
}

// Under which it needs that argument. None is null.
Result<std::vector<TermId>> ExpressionBinder::conditions_for(const Syntax& whole, std::size_t arg, Place place) {
  const auto holds = [this](TermId id) -> Result<TermId> { return is_true(TH_TRY(terms_.condition(id, "a guard"))); };
  const std::span<const Syntax> earlier = std::span(whole.args).first(arg);
  std::vector<TermId> conditions;
  if (arg == 0 && !whole.filtered) return conditions;
  if (whole.kind == Form::choice || whole.kind == Form::choice_by) {
    const bool has_subject = whole.kind == Form::choice_by;
    for (std::size_t at = has_subject ? 1 : 0; at < arg; at += 2) {
      TermId test = TH_TRY(bind(earlier[at], place));
      if (has_subject) test = TH_TRY(terms_.compare("=", TH_TRY(bind(earlier[0], place)), test));
      test = TH_TRY(holds(test));
      conditions.push_back(at + 1 == arg ? test : TH_TRY(terms_.negate(test)));
    }
  } else if (whole.kind == Form::any) {
    conditions.push_back(TH_TRY(terms_.negate(TH_TRY(holds(TH_TRY(bind_links(Op::any, earlier, place)))))));
  } else if (whole.kind == Form::all) {
    for (const TermId link : TH_TRY(bind_all(earlier, place)))
      conditions.push_back(TH_TRY(terms_.negate(TH_TRY(holds(TH_TRY(terms_.negate(link)))))));
  } else if (whole.kind == Form::function && whole.name == "coalesce") {
    for (const TermId value : TH_TRY(bind_all(earlier, place))) conditions.push_back(TH_TRY(terms_.is_null(value)));
  } else if (whole.filtered && arg + 1 < whole.args.size()) {
    conditions.push_back(TH_TRY(holds(TH_TRY(bind(whole.args.back(), place)))));
  }
  return conditions;
}

}  // namespace th::query
