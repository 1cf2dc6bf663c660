#include "query/plan/time_arithmetic.h"

#include "query/run/calendar.h"
#include "query/run/evaluator.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

constexpr Type kInterval{Kind::interval};

// The months of an interval, and an interval with the rest.
struct Parts {
  std::int64_t months = 0;
  TermId rest = 0;
};

Result<Parts> parts_of(Terms& terms, TermId interval) {
  const Constant constant = terms.constant_at(interval).value_or(Constant());
  if (constant.months == 0) return Parts{0, interval};
  return Parts{constant.months, TH_TRY(terms.constant({kInterval, constant.value}))};
}

Result<TermId> with_months(Terms& terms, TermId interval, Int128 months) {
  if (months == 0) return interval;
  const std::optional<Constant> rest = terms.constant_at(interval);
  if (!rest) return months_only_as_constants();
  if (months != static_cast<std::int32_t>(months)) return overflow();
  return terms.constant({.type = kInterval, .value = rest->value, .months = static_cast<std::int64_t>(months)});
}

Result<TermId> add_intervals(Terms& terms, int sign, TermId a, TermId b) {
  const Parts first = TH_TRY(parts_of(terms, a));
  const Parts second = TH_TRY(parts_of(terms, b));
  const Op op = sign > 0 ? Op::add : Op::subtract;
  const TermId rest = TH_TRY(terms.add({.op = op, .type = kInterval, .args = {first.rest, second.rest}}));
  return with_months(terms, rest, first.months + sign * second.months);
}

// To the nearest microsecond.
Result<TermId> scale(Terms& terms, char sign, TermId interval, TermId factor) {
  factor = TH_TRY(terms.number(factor, {&sign, 1}));
  const Parts parts = TH_TRY(parts_of(terms, interval));
  const Constant times = terms.constant_at(factor).value_or(Constant());
  if (parts.months != 0 && (sign != '*' || times.type != Type())) return months_only_as_constants();
  if (sign == '/') TH_TRY(terms.needs_upgrade("the division of an interval"));
  const TermId length = TH_TRY(terms.arithmetic(sign, TH_TRY(terms.retype(parts.rest, Type())), factor));
  const TermId whole = TH_TRY(terms.to_exact(TH_TRY(terms.as_quotient_if_float(length)), 0));
  const Int128 count = std::clamp<Int128>(times.value.value_or(0), INT64_MIN, INT64_MAX);
  return with_months(terms, TH_TRY(terms.retype(whole, kInterval)), parts.months * count);
}

Result<TermId> difference(Terms& terms, TermId a, TermId b) {
  if (terms.has_zone()) std::tie(a, b) = TH_TRY(terms.unify(a, b, "-"));
  const TermId length = TH_TRY(terms.add({.op = Op::subtract, .type = kInterval, .args = {a, b}}));
  if (terms.type(a).kind != Kind::date || terms.type(b).kind != Kind::date) return length;
  return terms.call(Function::whole_quotient, {length, TH_TRY(terms.integer(kDayUs))}, "a difference of dates");
}

Result<TermId> add_days(Terms& terms, int sign, TermId date, TermId days) {
  const TermId length = TH_TRY(terms.arithmetic('*', days, TH_TRY(terms.integer(Int128{sign} * kDayUs))));
  return terms.add({.op = Op::add, .type = {Kind::date}, .args = {date, length}});
}

Result<TermId> shift(Terms& terms, int sign, TermId time, TermId interval) {
  const auto [months, rest] = TH_TRY(parts_of(terms, interval));
  const Type type = terms.type(time).kind == Kind::time ? Type{Kind::time} : terms.local_type();
  const Int128 fixed_us = terms.constant_at(rest).value_or(Constant()).value.value_or(1);
  // Months and whole days follow the session's calendar.
  if (type != terms.local_type() && (months != 0 || (fixed_us != 0 && fixed_us % kDayUs == 0))) {
    const TermId local = TH_TRY(terms.local(time, "+"));
    return terms.convert(TH_TRY(shift(terms, sign, local, interval)), type, "+");
  }
  if (months != 0) {
    const TermId count = TH_TRY(terms.integer(Int128{sign} * months));
    time = TH_TRY(terms.call(Function::add_months, {time, count}, "adding months to a time that is not constant",
                             {.type = type}));
  }
  const TermId length = TH_TRY(terms.add({.op = Op::multiply, .args = {rest, TH_TRY(terms.integer(sign))}}));
  return terms.add({.op = Op::add, .type = type, .args = {time, length}});
}

// A quoted constant after a time is an interval, or else a time that is taken from it.
Result<TermId> read_after(Terms& terms, char sign, TermId a, TermId b) {
  const Result<TermId> interval = terms.reread(b, kInterval);
  if (interval || sign != '-' || !terms.type(a).is_time()) return interval;
  const Result<TermId> time = terms.reread(b, terms.type(a));
  return time ? time : interval;
}

}  // namespace

Result<TermId> shift_by_multiple(Terms& terms, char sign, TermId time, TermId count, TermId interval) {
  const std::string_view what(&sign, 1);
  const auto [months, rest] = TH_TRY(parts_of(terms, interval));
  if (terms.constant_at(rest).value_or(Constant()).value != 0) return months_only_as_constants();
  time = TH_TRY(terms.time(time, what));
  const Type type = terms.type(time).kind == Kind::time ? Type{Kind::time} : terms.local_type();
  count = TH_TRY(terms.arithmetic('*', count, TH_TRY(terms.integer(sign == '+' ? months : -months))));
  const TermId local = TH_TRY(terms.call(Function::add_months, {TH_TRY(terms.local(time, what)), count},
                                         "adding months", {.type = terms.local_type()}));
  return terms.convert(local, type, what);
}

Result<TermId> time_arithmetic(Terms& terms, char sign, TermId a, TermId b) {
  const std::string_view what(&sign, 1);
  if ((sign == '*' && terms.type(b) == kInterval) ||
      (sign == '+' && (terms.type(b).is_time() || terms.type(a) == kInterval)))
    std::swap(a, b);
  if ((sign == '*' || sign == '/') && terms.type(a) == kInterval) return scale(terms, sign, a, b);
  if (sign != '+' && sign != '-') return mismatch(what, terms.type(a), terms.type(b));
  const int direction = sign == '+' ? 1 : -1;
  b = TH_TRY(read_after(terms, sign, a, b));
  if (terms.type(a) == kInterval && terms.type(b) == kInterval) return add_intervals(terms, direction, a, b);
  a = TH_TRY(terms.time(TH_TRY(terms.reread(a, terms.type(b).is_time() ? terms.type(b) : Type{Kind::time})), what));
  if (terms.type(b) == kInterval) return shift(terms, direction, a, b);
  if (sign == '-' && terms.type(b).is_time()) return difference(terms, a, b);
  if (terms.type(a).kind == Kind::date && terms.type(b) == Type()) return add_days(terms, direction, a, b);
  return mismatch(what, terms.type(a), terms.type(b));
}

}  // namespace th::query
