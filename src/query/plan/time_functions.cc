#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <re2/re2.h>

#include "base/contains.h"
#include "ingest/formats/bad_input.h"
#include "query/plan/aggregates.h"
#include "query/plan/builtins.h"
#include "query/plan/functions.h"
#include "query/run/calendar.h"
#include "query/run/number_text.h"
#include "query/run/time_text.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

constexpr Type kInterval{Kind::interval};
constexpr Type kSeconds{Kind::exact, 6};

Result<TermId> bucket(Terms& terms, const Constant& width, TermId time, Type type, std::int64_t origin_us = kMondayUs) {
  const auto length_us = static_cast<std::int64_t>(width.value.value_or(0));
  if (width.type.kind != Kind::interval || (length_us != 0) == (width.months != 0) || length_us + width.months < 0)
    return bad_sql("the width of a bucket must be a positive interval, either of months or without any");
  if (width.months != 0)
    return terms.add({.op = Op::month_bucket, .type = type, .args = {time}, .low = {width.months}});
  return terms.add({.op = Op::bucket, .type = type, .args = {time}, .low = {length_us}, .high = {origin_us}});
}

Result<Constant> unit_at(const Invocation& call) {
  const std::string unit = TH_TRY(text_at(call.terms, call.args[0], "the unit of " + call.name, "day"));
  Result<Constant> width = read_as({{Kind::text}, 0, "1 " + unit}, Kind::interval);
  // Such as `m`, which may be a month.
  if (!width || unit.contains(' ') || unit.size() < 2) return unsupported("the unit " + quoted_text(unit));
  return width;
}

Result<Transitions> zone_at(const Terms& terms, TermId id) {
  return transitions_of(TH_TRY(find_zone(TH_TRY(text_at(terms, id, "a time zone", "UTC")))));
}

Result<TermId> in_zone(Terms& terms, Function direction, const Transitions& zone, TermId time) {
  const Type type = direction == Function::to_local ? kLocalTime : kInstant;
  return terms.call(direction, {time}, "a time zone", {.type = type, .list = zone});
}

// Of an instant. An hour that is repeated keeps its offset.
Result<TermId> start_in_zone(Terms& terms, const Constant& width, TermId time, const Transitions& zone) {
  const TermId local = TH_TRY(in_zone(terms, Function::to_local, zone, time));
  const TermId start = TH_TRY(bucket(terms, width, local, kLocalTime));
  if (width.months != 0 || width.value >= kDayUs) return in_zone(terms, Function::from_local, zone, start);
  const TermId passed = TH_TRY(terms.retype(TH_TRY(terms.arithmetic('-', local, start)), Type()));
  return terms.arithmetic('-', time, TH_TRY(terms.retype(passed, kInterval)));
}

Result<TermId> date_trunc(const Invocation& call) {
  Terms& terms = call.terms;
  const Constant width = TH_TRY(unit_at(call));
  const TermId time = TH_TRY(terms.time(call.args[1], call.name));
  const Type type = terms.type(time).kind == Kind::date ? terms.type_for_dates() : terms.type(time);
  if (call.args.size() == 2 && (!terms.has_zone() || type == kLocalTime)) return bucket(terms, width, time, type);
  return start_in_zone(terms, width, TH_TRY(terms.convert(time, kInstant, call.name)),
                       call.args.size() == 2 ? terms.transitions() : TH_TRY(zone_at(terms, call.args[2])));
}

Result<TermId> time_bucket(const Invocation& call) {
  Terms& terms = call.terms;
  const Constant width = TH_TRY(terms.read(terms.constant_at(call.args[0]).value_or(Constant()), kInterval));
  std::vector<TermId> times(call.args.begin() + 1, call.args.end());
  // It takes no date, so its origin is none.
  if (call.name == "date_bin" && terms.type(times[0]).kind == Kind::date)
    times.back() = TH_TRY(terms.reread(times.back(), terms.type_for_dates()));
  times = TH_TRY(terms.reread_together(times));
  for (TermId& time : times) time = TH_TRY(terms.time(time, call.name));
  const auto has_type = [&](Kind kind) {
    return std::ranges::any_of(times, [&](TermId id) { return terms.type(id).kind == kind; });
  };
  const bool gives_date = terms.type(times[0]).kind == Kind::date && call.name != "date_bin" && !has_type(Kind::time);
  const Type type = has_type(Kind::time)                       ? kInstant
                    : has_type(Kind::local_time) || gives_date ? kLocalTime
                                                               : terms.type_for_dates();
  for (TermId& time : times) time = TH_TRY(terms.convert(time, type, call.name));
  std::optional<Int128> origin_us = kMondayUs;
  if (times.size() == 2) {
    origin_us = terms.constant_at(TH_TRY(storable(terms, times[1]))).value_or(Constant()).value;
    if (width.months != 0) return unsupported("an origin for buckets of months");
  }
  if (!origin_us) return bad_sql("the origin of {} must be a constant", call.name);
  const TermId start = TH_TRY(bucket(terms, width, times[0], type, static_cast<std::int64_t>(*origin_us)));
  return gives_date ? date_of(terms, start) : start;
}

Result<TermId> whole(Terms& terms, TermId id, Int128 unit) {
  return terms.call(Function::whole_quotient, {id, TH_TRY(terms.integer(unit))}, "a part of a time");
}

Result<TermId> part(Terms& terms, TimePart which, TermId time) {
  return terms.add({.op = Op::part_of_time, .args = {time}, .low = {std::to_underlying(which)}});
}

// Other databases keep the days of an interval apart from its hours. Only in a difference are those known to be few.
Result<TermId> part_of_interval(Terms& terms, const std::string& unit, TermId interval) {
  const std::map<std::string, std::pair<std::int64_t, int>> units{{"day", {kDayUs, INT32_MAX}},
                                                                  {"hour", {kHourUs, 24}},
                                                                  {"minute", {60 * kSecondUs, 60}},
                                                                  {"second", {kSecondUs, 60}}};
  const auto found = units.find(unit);
  if (found == units.end() || terms[interval].op != Op::subtract || !terms.type(terms[interval].args[0]).is_time())
    return unsupported(fmt::format("the part {} of this interval (divide its epoch)", quoted_text(unit)));
  const auto [length_us, period] = found->second;
  return terms.arithmetic('%', TH_TRY(whole(terms, interval, length_us)), TH_TRY(terms.integer(period)));
}

Result<TermId> derived_part(Terms& terms, const std::string& unit, TermId time) {
  if (unit == "decade") return whole(terms, TH_TRY(part(terms, TimePart::year, time)), 10);
  if (unit == "isoyear") {
    const TermId monday = TH_TRY(bucket(terms, {kInterval, 7 * kDayUs}, time, {Kind::date}));
    return part(terms, TimePart::year, TH_TRY(terms.arithmetic('+', monday, TH_TRY(terms.integer(3)))));
  }
  if (unit != "millisecond" && unit != "microsecond") return unsupported("the unit " + quoted_text(unit));
  const TermId minute = TH_TRY(bucket(terms, {kInterval, 60 * kSecondUs}, time, kLocalTime));
  return whole(terms, TH_TRY(terms.arithmetic('-', time, minute)), unit == "millisecond" ? 1000 : 1);
}

Result<TermId> extract(const Invocation& call) {
  Terms& terms = call.terms;
  const std::string written =
      call.args.size() == 1 ? call.name : TH_TRY(text_at(terms, call.args[0], "the unit of " + call.name, "day"));
  std::string unit(absl::StripSuffix(absl::AsciiStrToLower(written), "s"));
  if (unit == "dayofweek" || unit == "dayofyear") unit = unit == "dayofweek" ? "dow" : "doy";
  const bool is_interval = terms.type(call.args.back()) == kInterval;
  TermId time = call.args.back();
  if (terms.type(time).kind == Kind::time_of_day &&
      contains(std::array<std::string_view, 4>{"hour", "minute", "second", "epoch"}, unit))
    time = TH_TRY(terms.retype(time, kLocalTime));
  if (!is_interval) time = TH_TRY(terms.time(time, "extract"));
  if (unit == "epoch") return terms.retype(time, kSeconds);
  if (is_interval) return part_of_interval(terms, unit, time);
  time = TH_TRY(terms.local(time, "extract"));
  // In the order of TimePart.
  constexpr std::array<std::string_view, 11> kParts{"second", "minute", "hour",  "day",     "dow", "isodow",
                                                    "doy",    "week",   "month", "quarter", "year"};
  const auto* const found = std::ranges::find(kParts, unit);
  if (found == kParts.end()) return derived_part(terms, unit, time);
  return part(terms, static_cast<TimePart>(found - kParts.begin()), time);
}

// The number of its period, counted from some other.
Result<TermId> period_of(Terms& terms, const Constant& width, TermId time) {
  const TermId start = TH_TRY(bucket(terms, width, time, kInstant, /*origin_us=*/0));
  if (width.months == 0) return whole(terms, start, width.value.value_or(1));
  const TermId years =
      TH_TRY(terms.arithmetic('*', TH_TRY(part(terms, TimePart::year, start)), TH_TRY(terms.integer(12))));
  const TermId months = TH_TRY(terms.arithmetic('+', years, TH_TRY(part(terms, TimePart::month, start))));
  return whole(terms, TH_TRY(terms.arithmetic('-', months, TH_TRY(terms.integer(1)))), width.months);
}

// How often a period begins between two times. Weeks are those days, divided by seven.
Result<TermId> date_diff(const Invocation& call) {
  Terms& terms = call.terms;
  Constant width = TH_TRY(unit_at(call));
  const bool is_week = width.value == 7 * kDayUs;
  if (is_week) width.value = kDayUs;
  const TermId from = TH_TRY(terms.time(call.args[1], call.name));
  const TermId to = TH_TRY(terms.time(call.args[2], call.name));
  // A change of clocks adds no hour between instants, and leaves none out.
  if (terms.has_zone() && width.months == 0 && width.value < kDayUs &&
      (terms.type(from) == kInstant || terms.type(to) == kInstant)) {
    const auto start_of = [&](TermId id) -> Result<TermId> {
      return start_in_zone(terms, width, TH_TRY(terms.convert(id, kInstant, call.name)), terms.transitions());
    };
    const TermId first = TH_TRY(start_of(from));
    return whole(terms, TH_TRY(terms.arithmetic('-', TH_TRY(start_of(to)), first)), width.value.value_or(1));
  }
  const TermId first = TH_TRY(period_of(terms, width, TH_TRY(terms.local(from, call.name))));
  const TermId last = TH_TRY(period_of(terms, width, TH_TRY(terms.local(to, call.name))));
  const TermId periods = TH_TRY(terms.arithmetic('-', last, first));
  return is_week ? whole(terms, periods, 7) : periods;
}

// extract(unit from age(a, b)), whose arguments are these three. A month counts once it is complete.
Result<TermId> part_of_age(const Invocation& call) {
  Terms& terms = call.terms;
  const Constant width = TH_TRY(unit_at(call));
  if (width.months != 1 && width.months != 12) return unsupported("a part of age() other than its years or months");
  std::array<TermId, 2> months{};
  std::array<TermId, 2> rests{};
  for (const std::size_t at : {0, 1}) {
    const TermId time = TH_TRY(terms.local(call.args[1 + at], "age"));
    const Constant month{.type = kInterval, .value = 0, .months = 1};
    months[at] = TH_TRY(period_of(terms, month, time));
    rests[at] = TH_TRY(terms.arithmetic('-', time, TH_TRY(bucket(terms, month, time, kLocalTime))));
  }
  // In halves of a month, of which the rests give one more or one less.
  const TermId apart = TH_TRY(terms.arithmetic('-', months[0], months[1]));
  const TermId rest = TH_TRY(terms.retype(TH_TRY(terms.arithmetic('-', rests[0], rests[1])), Type()));
  const TermId halves = TH_TRY(terms.arithmetic('+', TH_TRY(terms.arithmetic('+', apart, apart)),
                                                TH_TRY(call_function(terms, "sign", {&rest, 1}, 0))));
  const TermId periods = TH_TRY(whole(terms, halves, Int128{2} * width.months));
  return width.months == 1 ? terms.arithmetic('%', periods, TH_TRY(terms.integer(12))) : periods;
}

// Of a year, a month, a day, hours, minutes and seconds.
Result<TermId> local_time_of(Terms& terms, std::span<const TermId> parts, const std::string& what) {
  TermId time = TH_TRY(terms.call(Function::make_date, {parts.begin(), parts.begin() + 3}, what));
  for (std::int64_t unit_us = kHourUs; const TermId part : parts.subspan(3)) {
    // A part beyond its range is divided by zero.
    const TermId fits = TH_TRY(terms.compare("<", part, TH_TRY(terms.integer(unit_us == kHourUs ? 24 : 60))));
    const TermId is_sound =
        TH_TRY(terms.join(Op::all, fits, TH_TRY(terms.compare(">=", part, TH_TRY(terms.integer(0))))));
    const TermId one = TH_TRY(
        terms.call(Function::whole_quotient, {TH_TRY(terms.integer(1)), TH_TRY(terms.retype(is_sound, Type()))}, what));
    const TermId length = TH_TRY(
        terms.arithmetic('*', TH_TRY(terms.constant({kInterval, unit_us})), TH_TRY(terms.arithmetic('*', part, one))));
    time = TH_TRY(terms.arithmetic('+', time, length));
    unit_us /= 60;
  }
  return time;
}

Result<TermId> make_timestamp(const Invocation& call) {
  const TermId time = TH_TRY(local_time_of(call.terms, call.args, call.name));
  return call.name == "make_timestamp" ? time : call.terms.convert(time, kInstant, call.name);
}

// A pattern of numbers in any order, such as DD/MM/YYYY HH24:MI.
Result<TermId> from_numbers(const Invocation& call, std::string_view pattern) {
  constexpr std::array<std::string_view, 6> kFields{"YYYY", "MM", "DD", "HH24", "MI", "SS"};
  Terms& terms = call.terms;
  std::string expression = "^";
  std::array<int, kFields.size()> groups{};
  for (int group = 0; !pattern.empty();) {
    const auto* const field = std::ranges::find_if(kFields, [&](auto name) { return pattern.starts_with(name); });
    if (field != kFields.end() && groups[field - kFields.begin()] == 0) {
      groups[field - kFields.begin()] = ++group;
      expression += field == kFields.begin() ? R"((\d{4}))" : R"((\d\d?))";
      pattern.remove_prefix(field->size());
      continue;
    }
    if (!std::string_view(" -/.:").contains(pattern[0]))
      return unsupported(fmt::format("the pattern of {} at {}", call.name, quoted_text(pattern)));
    expression += "[ -/:]";
    pattern.remove_prefix(1);
  }
  if (groups[0] == 0) return unsupported(call.name + " without YYYY");
  std::vector<TermId> parts;
  for (const int group : std::span(groups).first(call.name == "to_date" ? 3 : groups.size())) {
    const Term extracted{.texts = {expression, fmt::format("\\{}", group)}};
    parts.push_back(
        group == 0
            ? TH_TRY(terms.integer(parts.size() < 3 ? 1 : 0))
            : TH_TRY(terms.call(Function::from_text,
                                {TH_TRY(terms.call(Function::regexp_extract, {call.args[0]}, call.name, extracted))},
                                call.name)));
  }
  const TermId time = TH_TRY(local_time_of(terms, parts, call.name));
  return call.name == "to_date" ? time : terms.convert(time, kInstant, call.name);
}

Result<TermId> from_pattern(const Invocation& call) {
  static const re2::LazyRE2 kIso{R"((?i)YYYY-MM-DD(( |"T")HH24:MI(:SS(\.(US|FF6))?)?)?)"};
  Terms& terms = call.terms;
  const std::string pattern = TH_TRY(text_at(terms, call.args[1], "a pattern", "YYYY-MM-DD"));
  if (!re2::RE2::FullMatch(pattern, *kIso)) return from_numbers(call, absl::AsciiStrToUpper(pattern));
  // What follows the pattern's end is passed over. Each field has as many characters as its name, but these two.
  const std::size_t size = absl::StrReplaceAll(absl::AsciiStrToUpper(pattern),
                                               {{"HH24", "HH"}, {"\"", ""}, {"US", "123456"}, {"FF6", "123456"}})
                               .size();
  const TermId text = TH_TRY(terms.call(Function::left, {call.args[0], TH_TRY(terms.integer(size))}, call.name));
  if (call.name == "to_date") return cast(terms, "date", {&text, 1});
  return terms.convert(TH_TRY(cast(terms, "timestamp", {&text, 1})), kInstant, call.name);
}

Result<TermId> to_timestamp(const Invocation& call) {
  Terms& terms = call.terms;
  if (call.args.size() == 2) return from_pattern(call);
  const TermId seconds = TH_TRY(terms.as_quotient_if_float(TH_TRY(terms.number(call.args[0], call.name))));
  return terms.retype(TH_TRY(terms.to_exact(seconds, kSeconds.scale)), kInstant);
}

Result<TermId> format_number(const Invocation& call) {
  Terms& terms = call.terms;
  const std::string pattern = TH_TRY(text_at(terms, call.args[1], "a pattern", "9"));
  const int digits = digits_after_the_point(pattern).value_or(INT_MAX);
  if (digits > Terms::kMostCellDigits) return unsupported("to_char of a number with a pattern unlike 'FM$999,990.00'");
  const TermId rounded = TH_TRY(terms.to_exact(TH_TRY(terms.as_quotient_if_float(call.args[0])), digits));
  return terms.call(Function::format_number, {TH_TRY(to_text(terms, rounded)), TH_TRY(text_constant(terms, pattern))},
                    call.name);
}

// Neighbouring rows mostly have one bucket, whose text is then made once.
Result<TermId> format(const Invocation& call) {
  Terms& terms = call.terms;
  if (terms.type(call.args[0]).is_number() && call.name == "to_char") return format_number(call);
  const std::string pattern = call.args.size() == 2    ? TH_TRY(text_at(terms, call.args[1], "a pattern"))
                              : call.name == "dayname" ? "%A"
                                                       : "%B";
  TimeFormat read = TH_TRY(call.name == "to_char" ? read_to_char_format(pattern) : read_strftime_format(pattern));
  const TermId start =
      TH_TRY(bucket(terms, {kInterval, read.unit_us}, TH_TRY(terms.local(call.args[0], call.name)), kInstant));
  return terms.call(Function::format_time, {start}, call.name,
                    {.list = std::move(read.fields), .texts = std::move(read.texts)});
}

Result<TermId> now(const Invocation& call) {
  const TermId instant = TH_TRY(call.terms.constant({kInstant, call.now_us}));
  return call.name == "localtimestamp" ? call.terms.convert(instant, kLocalTime, call.name) : instant;
}

Result<TermId> today(const Invocation& call) { return date_of(call.terms, TH_TRY(now(call))); }

template <Function Direction>
Result<TermId> convert_zone(const Invocation& call) {
  return in_zone(call.terms, Direction, TH_TRY(zone_at(call.terms, call.args[0])), call.args[1]);
}

// A quoted time is an instant, as in PostgreSQL.
Result<TermId> at_time_zone(const Invocation& call) {
  const TermId time = TH_TRY(call.terms.time(call.args[1], "AT TIME ZONE"));
  return in_zone(call.terms, call.terms.type(time) == kInstant ? Function::to_local : Function::from_local,
                 TH_TRY(zone_at(call.terms, call.args[0])), time);
}

constexpr std::array kBuiltins{
    Builtin{"now current_timestamp localtimestamp transaction_timestamp statement_timestamp", 0, 0, now},
    Builtin{"current_date today", 0, 0, today},
    Builtin{"date", 1, 1, [](const Invocation& call) { return date_of(call.terms, call.args[0]); }},
    Builtin{"make_date", 3, 3, plain_call<Function::make_date>},
    Builtin{"make_timestamp make_timestamptz", 6, 6, make_timestamp},
    Builtin{"to_timestamp", 1, 2, to_timestamp},
    Builtin{"to_date", 2, 2, from_pattern},
    Builtin{"date_trunc", 2, 3, date_trunc},
    Builtin{"time_bucket date_bin", 2, 3, time_bucket},
    Builtin{"extract date_part", 2, 2, extract},
    Builtin{"year quarter month week day hour minute second epoch isodow isoyear dayofweek dayofyear", 1, 1, extract},
    Builtin{"date_diff datediff", 3, 3, date_diff},
    Builtin{"to_char strftime", 2, 2, format},
    Builtin{"dayname monthname", 1, 1, format},
    Builtin{"part_of_age", 3, 3, part_of_age},
    Builtin{"timezone", 2, 2, at_time_zone},
    // Its two meanings.
    Builtin{"to_local_time", 2, 2, convert_zone<Function::to_local>},
    Builtin{"from_local_time", 2, 2, convert_zone<Function::from_local>},
};

}  // namespace

std::span<const Builtin> time_functions() { return kBuiltins; }

Result<TermId> time_of_day(Terms& terms, TermId time) {
  constexpr std::string_view kWhat = "a cast to time";
  if (!terms.type(time).is_time()) return terms.convert(time, {Kind::time_of_day}, kWhat);
  time = TH_TRY(terms.local(time, kWhat));
  return terms.add({.op = Op::subtract, .type = {Kind::time_of_day}, .args = {time, TH_TRY(date_of(terms, time))}});
}

Result<TermId> round_time(Terms& terms, TermId time, std::int64_t digits) {
  const Int128 unit_us = power_of_ten(kSeconds.scale - static_cast<int>(digits));
  if (unit_us == 1) return time;
  // As in PostgreSQL, a half goes away from the year 2000.
  const TermId half = TH_TRY(terms.choose(TH_TRY(terms.within(time, kMondayUs - 2 * kDayUs, kUnbounded)),
                                          TH_TRY(terms.constant({kInterval, unit_us / 2})),
                                          TH_TRY(terms.constant({kInterval, unit_us / 2 - 1}))));
  const TermId later = TH_TRY(terms.arithmetic('+', time, half));
  return bucket(terms, {kInterval, unit_us}, later, terms.type(time));
}

Result<TermId> date_of(Terms& terms, TermId time) {
  time = TH_TRY(terms.reread(time, {Kind::date}));
  if (terms.is_infinite(time)) return terms.convert(time, {Kind::date}, "a cast to a date");
  return bucket(terms, {kInterval, kDayUs}, TH_TRY(terms.local(time, "a cast to a date")), {Kind::date});
}

}  // namespace th::query
