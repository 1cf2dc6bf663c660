#include "query/plan/series.h"

#include "base/contains.h"
#include "query/plan/array_terms.h"
#include "query/plan/functions.h"
#include "query/run/calendar.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

constexpr std::string_view kWhat = "generate_series";

struct Range {
  TermId first = 0;
  TermId last = 0;
  TermId step = 0;
  Constant fixed_step;
  Type type;  // Of its values. Steps of days are taken in local time.
};

Result<Range> range_of(Terms& terms, std::span<const TermId> args) {
  if (args.size() != 2 && args.size() != 3) return bad_sql("{} takes a start, an end and perhaps a step", kWhat);
  const bool is_of_times = std::ranges::any_of(
      args, [&](TermId id) { return terms.type(id).is_time() || terms.type(id).kind == Kind::interval; });
  Range range{.step = args.size() == 3 ? args[2] : TH_TRY(terms.integer(1))};
  range.step =
      TH_TRY(is_of_times ? terms.convert(range.step, {Kind::interval}, kWhat) : terms.number(range.step, kWhat));
  range.fixed_step = terms.constant_at(range.step).value_or(Constant());
  const Int128 length = range.fixed_step.value.value_or(0);
  if ((length == 0) == (range.fixed_step.months == 0) || range.fixed_step.type.is_float())
    return bad_sql("the step of {} must be an exact constant other than zero, either of months or without any", kWhat);
  const auto has_end = [&](Type type) { return terms.type(args[0]) == type || terms.type(args[1]) == type; };
  range.type = has_end(kInstant)       ? kInstant
               : has_end(kLocalTime)   ? kLocalTime
               : has_end({Kind::date}) ? terms.type_for_dates()
                                       : kInstant;
  const bool follows_calendar = terms.has_zone() && (range.fixed_step.months != 0 || range.fixed_step.days != 0);
  if (follows_calendar && range.type == kInstant && length != Int128{range.fixed_step.days} * kDayUs &&
      !range.fixed_step.is_unknown())
    return unsupported("outside UTC, a series of instants whose step has both days and hours (give it in hours)");
  const auto end_at = [&](TermId id) -> Result<TermId> {
    if (!is_of_times) return terms.number(TH_TRY(terms.reread(id, Type())), kWhat);
    const TermId time = TH_TRY(terms.reread(id, range.type));
    return terms.convert(time, follows_calendar ? kLocalTime : range.type, kWhat);
  };
  range.first = TH_TRY(end_at(args[0]));
  range.last = TH_TRY(end_at(args[1]));
  if (terms.type(range.first).is_float() || terms.type(range.last).is_float())
    return bad_sql("{} takes integers, decimals or times", kWhat);
  return range;
}

Result<TermId> after_steps(Terms& terms, const Range& range, TermId steps) {
  const Type type = terms.type(range.first);
  if (range.fixed_step.months != 0) {
    const TermId months = TH_TRY(terms.arithmetic('*', steps, TH_TRY(terms.integer(range.fixed_step.months))));
    return terms.call(Function::add_months, {range.first, months}, kWhat, {.type = type});
  }
  return terms.arithmetic('+', range.first, TH_TRY(terms.arithmetic('*', range.step, steps)));
}

// Other databases add the months one by one, so that a late day of the month would slip.
Result<TermId> months_size(Terms& terms, const Range& range) {
  const auto of = [&](const std::string& function, std::vector<TermId> args) {
    return call_function(terms, function, args, 0);
  };
  const TermId day = TH_TRY(of("day", {range.first}));
  const TermId slips = TH_TRY(terms.within(day, 29, kUnbounded));
  if (const Constant known = terms.constant_at(slips).value_or(Constant()); known.value == 1 && !known.is_unknown())
    return unsupported("a series of months that starts after the 28th day");
  const TermId months = TH_TRY(of("date_diff", {TH_TRY(text_constant(terms, "month")), range.first, range.last}));
  const TermId steps = TH_TRY(of("div", {months, TH_TRY(terms.integer(range.fixed_step.months))}));
  const TermId last = TH_TRY(after_steps(terms, range, steps));
  const TermId reaches = TH_TRY(terms.compare(range.fixed_step.months > 0 ? "<=" : ">=", last, range.last));
  const TermId size = TH_TRY(terms.arithmetic('+', steps, TH_TRY(terms.retype(reaches, Type()))));
  return terms.choose(slips, TH_TRY(terms.failure(Type())), size);
}

Result<TermId> range_size(Terms& terms, const Range& range) {
  if (range.fixed_step.months != 0) return months_size(terms, range);
  const auto as_number = [&](TermId id) {
    return terms.type(id).kind == Kind::interval ? terms.retype(id, Type()) : id;
  };
  const TermId length = TH_TRY(as_number(TH_TRY(terms.arithmetic('-', range.last, range.first))));
  const TermId steps = TH_TRY(terms.arithmetic('/', length, TH_TRY(as_number(range.step))));
  return terms.arithmetic('+', TH_TRY(terms.round(steps, Rounding::down, 0)), TH_TRY(terms.integer(1)));
}

Result<TermId> array_at(Terms& terms, const std::string& function, std::span<const TermId> args) {
  const std::size_t wanted = function == "generate_subscripts" ? 2 : 1;
  if (args.size() != wanted || (wanted == 2 && whole_number(terms, args[1], 1, "") != 1))
    return unsupported(function + " with these arguments");
  return as_array(terms, args[0], function);
}

}  // namespace

bool is_series(std::string_view function) {
  return contains(std::array<std::string_view, 4>{kWhat, "unnest", "generate_subscripts", "_pg_expandarray"}, function);
}

Result<TermId> series_size(Terms& terms, const std::string& function, std::span<const TermId> args) {
  if (function == kWhat) return range_size(terms, TH_TRY(range_of(terms, args)));
  return terms.call(Function::array_size, {TH_TRY(array_at(terms, function, args))}, function);
}

Result<TermId> series_value(Terms& terms, const std::string& function, std::span<const TermId> args, TermId ordinal) {
  const TermId steps = TH_TRY(terms.arithmetic('-', ordinal, TH_TRY(terms.integer(1))));
  if (function == kWhat) {
    const Range range = TH_TRY(range_of(terms, args));
    const TermId value = TH_TRY(after_steps(terms, range, steps));
    return terms.type(value).is_time() ? terms.convert(value, range.type, kWhat) : value;
  }
  const TermId array = TH_TRY(array_at(terms, function, args));
  if (function == "generate_subscripts") return lower_bound_of(terms.type(array)) == 0 ? steps : ordinal;
  const TermId element = TH_TRY(element_at(terms, array, ordinal));
  if (function == "unnest") return element;
  if (terms.type(element) != Type()) return unsupported(function + " of what are no integers");
  const std::array parts{TH_TRY(text_constant(terms, "(")), TH_TRY(element_term(terms, element)),
                         TH_TRY(text_constant(terms, ",")), TH_TRY(to_text(terms, ordinal)),
                         TH_TRY(text_constant(terms, ")"))};
  return terms.call(Function::relabel, {TH_TRY(concatenated(terms, parts))}, function, {.type = kPlacedElement});
}

}  // namespace th::query
