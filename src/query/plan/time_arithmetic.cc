#include "query/plan/time_arithmetic.h"

#include "query/plan/functions.h"
#include "query/plan/interval_days.h"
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
  return Parts{constant.months,
               TH_TRY(terms.constant({.type = kInterval, .value = constant.value, .days = constant.days}))};
}

Result<TermId> with_months(Terms& terms, TermId interval, Int128 months) {
  if (months == 0) return interval;
  const std::optional<Constant> rest = terms.constant_at(interval);
  if (!rest) return months_only_as_constants();
  if (months != static_cast<std::int32_t>(months)) return overflow();
  return terms.constant(
      {.type = kInterval, .value = rest->value, .months = static_cast<std::int64_t>(months), .days = rest->days});
}

Result<TermId> add_intervals(Terms& terms, int sign, TermId a, TermId b) {
  const Parts first = TH_TRY(parts_of(terms, a));
  const Parts second = TH_TRY(parts_of(terms, b));
  const Op op = sign > 0 ? Op::add : Op::subtract;
  TermId rest = TH_TRY(terms.add({.op = op, .type = kInterval, .args = {first.rest, second.rest}}));
  if (terms.has_zone()) {
    const std::optional<TermId> one = TH_TRY(days_of(terms, first.rest));
    const std::optional<TermId> other = TH_TRY(days_of(terms, second.rest));
    std::optional<TermId> days;
    if (one && other) days = TH_TRY(terms.arithmetic(sign > 0 ? '+' : '-', *one, *other));
    rest = TH_TRY(as_interval(terms, TH_TRY(terms.retype(rest, Type())), days));
  }
  return with_months(terms, rest, first.months + sign * second.months);
}

// To the nearest microsecond.
Result<TermId> scale(Terms& terms, char sign, TermId interval, TermId factor) {
  factor = TH_TRY(terms.number(factor, {&sign, 1}));
  const Parts parts = TH_TRY(parts_of(terms, interval));
  const Constant times = terms.constant_at(factor).value_or(Constant());
  if (parts.months != 0 && (sign != '*' || (times.type != Type() && !times.is_unknown())))
    return months_only_as_constants();
  const TermId length = TH_TRY(terms.arithmetic(sign, TH_TRY(terms.retype(parts.rest, Type())), factor));
  const TermId whole = TH_TRY(terms.to_exact(TH_TRY(terms.as_quotient_if_float(length)), 0));
  const Int128 count = std::clamp<Int128>(times.value.value_or(0), INT64_MIN, INT64_MAX);
  if (!has_days_and_hours(terms, parts.rest)) {
    const bool is_multiple = sign == '*' && terms.type(factor) == Type();
    return with_months(terms, TH_TRY(as_interval_like(terms, whole, parts.rest, is_multiple)), parts.months * count);
  }
  std::optional<TermId> days = TH_TRY(days_of(terms, parts.rest));
  if (days) days = TH_TRY(terms.arithmetic(sign, *days, factor));
  return with_months(terms, TH_TRY(as_interval(terms, whole, days)), parts.months * count);
}

Result<TermId> difference(Terms& terms, TermId a, TermId b) {
  if (terms.has_zone()) std::tie(a, b) = TH_TRY(terms.unify(a, b, "-"));
  const TermId length = TH_TRY(terms.add({.op = Op::subtract, .type = kInterval, .args = {a, b}}));
  if (terms.type(a).kind == Kind::date && terms.type(b).kind == Kind::date)
    return terms.call(Function::whole_quotient, {length, TH_TRY(terms.integer(kDayUs))}, "a difference of dates");
  // As in PostgreSQL, each 24 hours of it are a day.
  std::optional<Constant> constant = terms.constant_at(length);
  if (constant) constant->days = static_cast<std::int64_t>(constant->value.value_or(0) / kDayUs);
  return constant ? terms.constant(*std::move(constant)) : length;
}

Type type_after_a_shift(const Terms& terms, TermId time) {
  return terms.type(time) == kInstant ? kInstant : kLocalTime;
}

Result<TermId> add_days(Terms& terms, int sign, TermId date, TermId days) {
  const TermId length = TH_TRY(terms.arithmetic('*', days, TH_TRY(terms.integer(Int128{sign} * kDayUs))));
  return terms.add({.op = Op::add, .type = {Kind::date}, .args = {date, length}});
}

Result<TermId> add_months(Terms& terms, TermId time, TermId count) {
  const Type type = type_after_a_shift(terms, time);
  const TermId local = TH_TRY(terms.call(Function::add_months, {TH_TRY(terms.local(time, "+")), count}, "adding months",
                                         {.type = terms.has_zone() ? kLocalTime : type}));
  const TermId moved = TH_TRY(terms.convert(local, type, "+"));
  if (!terms.has_zone() || type != kInstant) return moved;
  // Without months, a time in an hour that is repeated keeps its offset.
  return terms.choose(TH_TRY(terms.compare("=", count, TH_TRY(terms.integer(0)))), time, moved);
}

Result<TermId> add_length(Terms& terms, int sign, TermId time, TermId length_us) {
  const TermId length = TH_TRY(terms.add({.op = Op::multiply, .args = {length_us, TH_TRY(terms.integer(sign))}}));
  return terms.add({.op = Op::add, .type = type_after_a_shift(terms, time), .args = {time, length}});
}

// So many days of the interval follow the session's calendar, and the rest passes on any clock.
Result<TermId> add_by_calendar(Terms& terms, int sign, TermId instant, TermId interval, TermId days) {
  if (days == TH_TRY(terms.integer(0))) return add_length(terms, sign, instant, interval);
  const TermId days_us = TH_TRY(terms.arithmetic('*', days, TH_TRY(terms.integer(kDayUs))));
  const TermId local = TH_TRY(add_length(terms, sign, TH_TRY(terms.local(instant, "+")), days_us));
  // Without days, a time in an hour that is repeated keeps its offset.
  instant =
      TH_TRY(terms.choose(TH_TRY(terms.within(days, 0, 0)), instant, TH_TRY(terms.convert(local, kInstant, "+"))));
  return add_length(terms, sign, instant,
                    TH_TRY(terms.arithmetic('-', TH_TRY(terms.retype(interval, Type())), days_us)));
}

Result<TermId> shift(Terms& terms, int sign, TermId time, TermId interval) {
  const auto [months, rest] = TH_TRY(parts_of(terms, interval));
  if (months != 0) time = TH_TRY(add_months(terms, time, TH_TRY(terms.integer(Int128{sign} * months))));
  if (terms.type(time) != kInstant) return add_length(terms, sign, time, rest);
  if (const std::optional<TermId> days = TH_TRY(days_of(terms, rest)))
    return add_by_calendar(terms, sign, time, rest, *days);
  // Unknown days matter only across a change of clocks.
  const TermId by_hours = TH_TRY(add_length(terms, sign, time, rest));
  const TermId by_days = TH_TRY(add_by_calendar(terms, sign, time, rest, TH_TRY(whole_days_of(terms, rest))));
  return terms.choose(TH_TRY(terms.compare("<>", by_hours, by_days)), TH_TRY(terms.failure(kInstant)), by_hours);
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
  return add_months(terms, time,
                    TH_TRY(terms.arithmetic('*', count, TH_TRY(terms.integer(sign == '+' ? months : -months)))));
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
