#include "query/plan/functions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <ranges>

#include "base/contains.h"
#include "ingest/formats/bad_input.h"
#include "query/run/calendar.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

using Args = std::span<const TermId>;
using Names = std::initializer_list<std::string_view>;

// One match can take this many steps for each byte of a cell.
constexpr std::size_t kMostPatternBytes = 256;

Result<std::string> text_at(const Terms& terms, TermId id, std::string_view what) {
  const Constant constant = terms.constant_at(id).value_or(Constant());
  if (constant.type.kind != Kind::text || !constant.value) return bad_sql("{} must be a string in quotes", what);
  return constant.text;
}

Result<TermId> bucket(Terms& terms, const Constant& width, TermId time, Type type) {
  const auto length_us = static_cast<std::int64_t>(width.value.value_or(0));
  if (width.type.kind != Kind::interval || (length_us != 0) == (width.months != 0) || length_us + width.months < 0)
    return bad_sql("the width of a bucket must be a positive interval, either of months or without any");
  if (width.months != 0)
    return terms.add({.op = Op::month_bucket, .type = type, .args = {time}, .low = {width.months}});
  return terms.add({.op = Op::bucket, .type = type, .args = {time}, .low = {length_us}, .high = {kMondayUs}});
}

Result<TermId> date_trunc(Terms& terms, Args args) {
  const std::string unit = TH_TRY(text_at(terms, args[0], "the unit of date_trunc"));
  const Result<Constant> width = read_as({{Kind::text}, 0, "1 " + unit}, Kind::interval);
  if (!width || unit.contains(' ')) return unsupported("the unit " + quoted_text(unit));
  return bucket(terms, *width, TH_TRY(terms.time(args[1], "date_trunc")), {Kind::time});
}

Result<TermId> date_of(Terms& terms, TermId time) {
  time = TH_TRY(terms.reread(time, Kind::date));
  return bucket(terms, {{Kind::interval}, kDayUs}, TH_TRY(terms.time(time, "a cast to a date")), {Kind::date});
}

Result<TermId> time_bucket(Terms& terms, Args args) {
  const Constant width = TH_TRY(read_as(terms.constant_at(args[0]).value_or(Constant()), Kind::interval));
  const TermId time = TH_TRY(terms.convert(args[1], {Kind::time}, "time_bucket"));
  const TermId start = TH_TRY(bucket(terms, width, time, {Kind::time}));
  return terms.type(args[1]).kind == Kind::date ? date_of(terms, start) : start;
}

Result<TermId> extract(Terms& terms, const std::string& unit, TermId time) {
  // In the order of TimePart.
  constexpr std::array<std::string_view, 11> kParts{"second", "minute", "hour",  "day",     "dow", "isodow",
                                                    "doy",    "week",   "month", "quarter", "year"};
  const auto* const part = std::ranges::find(kParts, absl::AsciiStrToLower(unit));
  if (part == kParts.end()) return unsupported("the unit " + quoted_text(unit));
  time = TH_TRY(terms.time(time, "extract"));
  return terms.add({.op = Op::part_of_time, .args = {time}, .low = {part - kParts.begin()}});
}

// Nulls are left out.
Result<TermId> extreme(Terms& terms, std::string sign, TermId a, TermId b) {
  // The first of equals wins, which shows only in the zeros of floats.
  if (terms.type(a).is_float() || terms.type(b).is_float()) sign += '=';
  const TermId beats = TH_TRY(terms.compare(sign, a, b));
  return terms.choose(TH_TRY(terms.join(Op::any, beats, TH_TRY(terms.is_null(b)))), a, b);
}

Result<TermId> abs(Terms& terms, TermId number) {
  const TermId zero = TH_TRY(terms.integer(0));
  // A float's zero may be negative.
  const TermId is_negative = TH_TRY(terms.compare(terms.type(number).is_float() ? "<=" : "<", number, zero));
  return terms.choose(is_negative, TH_TRY(terms.arithmetic('-', zero, number)), number);
}

Result<TermId> round(Terms& terms, const std::string& name, Args args) {
  const std::int64_t digits =
      args.size() == 1 ? 0 : TH_TRY(whole_number(terms, args[1], kMostDigits, "the digits of round"));
  const Rounding rounding = name == "round" ? Rounding::nearest : name == "floor" ? Rounding::down : Rounding::up;
  return terms.round(TH_TRY(terms.number(args[0], name)), rounding, static_cast<int>(digits));
}

// Its size is not checked: the value stays exact.
Result<TermId> cast_to_exact(Terms& terms, TermId id, std::optional<std::int64_t> scale) {
  if (terms.type(id).kind == Kind::boolean) {
    const TermId one = TH_TRY(terms.integer(1));
    id = TH_TRY(terms.add({.op = Op::multiply, .args = {id, one}}));
  }
  id = TH_TRY(terms.number(id, "a cast to a number"));
  if (terms.type(id).kind == Kind::real) return unsupported("a cast of a float to an integer or a decimal");
  return scale ? terms.to_exact(id, static_cast<int>(*scale)) : id;
}

}  // namespace

Result<std::int64_t> whole_number(const Terms& terms, TermId id, std::int64_t most, std::string_view what) {
  const Constant constant = terms.constant_at(id).value_or(Constant());
  const Int128 value = constant.value.value_or(-1);
  if (constant.type != Type() || value < 0 || value > most)
    return bad_sql("{} must be a whole number from 0 to {}", what, most);
  return static_cast<std::int64_t>(value);
}

Result<TermId> call_function(Terms& terms, const std::string& name, Args args, std::int64_t now_us) {
  const auto is = [&](Names names, std::size_t least, std::size_t most) -> Result<bool> {
    if (!contains(names, name)) return false;
    if (args.size() >= least && args.size() <= most) return true;
    return bad_sql("{} cannot take {} arguments", name, args.size());
  };
  if (TH_TRY(is({"now", "current_timestamp"}, 0, 0))) return terms.constant({{Kind::time}, now_us});
  if (TH_TRY(is({"current_date"}, 0, 0))) return date_of(terms, TH_TRY(terms.constant({{Kind::time}, now_us})));
  if (TH_TRY(is({"date"}, 1, 1))) return date_of(terms, args[0]);
  if (TH_TRY(is({"date_trunc"}, 2, 2))) return date_trunc(terms, args);
  if (TH_TRY(is({"time_bucket"}, 2, 2))) return time_bucket(terms, args);
  if (TH_TRY(is({"extract", "date_part"}, 2, 2)))
    return extract(terms, TH_TRY(text_at(terms, args[0], "the unit of " + name)), args[1]);
  if (TH_TRY(is({"year", "quarter", "month", "week", "day", "hour", "minute"}, 1, 1)))
    return extract(terms, name, args[0]);
  if (TH_TRY(is({"abs"}, 1, 1))) return abs(terms, TH_TRY(terms.number(args[0], name)));
  if (TH_TRY(is({"round"}, 1, 2)) || TH_TRY(is({"floor", "ceil", "ceiling"}, 1, 1))) return round(terms, name, args);
  if (TH_TRY(is({"nullif"}, 2, 2))) {
    const TermId are_equal = TH_TRY(terms.compare("=", args[0], args[1]));
    return terms.choose(are_equal, TH_TRY(terms.null()), args[0]);
  }
  if (!TH_TRY(is({"coalesce", "least", "greatest"}, 1, SIZE_MAX))) return unsupported("the function " + name);
  const std::vector<TermId> read = TH_TRY(terms.reread_together(args));
  TermId result = read.back();
  for (const TermId arg : read | std::views::reverse | std::views::drop(1))
    result = TH_TRY(name == "coalesce" ? terms.coalesce(arg, result)
                                       : extreme(terms, name == "least" ? "<" : ">", arg, result));
  return result;
}

Result<TermId> cast(Terms& terms, const std::string& type, Args args) {
  const auto is = [&](Names names) { return contains(names, type); };
  const std::string what = "a cast to " + type;
  if (is({"numeric"}) && args.size() <= 3) {
    if (args.size() == 1) return cast_to_exact(terms, args[0], std::nullopt);
    return cast_to_exact(terms, args[0],
                         args.size() == 2 ? 0 : TH_TRY(whole_number(terms, args[2], kMostDigits, "a scale")));
  }
  if (args.size() != 1) return unsupported(what + " with a size");
  if (is({"int4", "int8", "hugeint"})) return cast_to_exact(terms, args[0], 0);
  if (is({"float8", "double"})) return terms.convert(args[0], {Kind::real}, what);
  if (is({"timestamp", "timestamptz"})) return terms.convert(args[0], {Kind::time}, what);
  if (is({"interval"})) return terms.convert(args[0], {Kind::interval}, what);
  if (is({"bool"})) return terms.condition(args[0], what);
  if (is({"date"})) return date_of(terms, args[0]);
  return unsupported(what);
}

Result<TermId> like(Terms& terms, TermId text, TermId pattern) {
  std::string written = TH_TRY(text_at(terms, pattern, "the pattern of LIKE"));
  if (written.size() > kMostPatternBytes) return bad_sql("the pattern of LIKE may have {} bytes", kMostPatternBytes);
  // Databases disagree on whether it escapes.
  if (written.contains('\\')) return unsupported("a backslash in the pattern of LIKE");
  text = TH_TRY(terms.convert(text, {Kind::text}, "LIKE"));
  return terms.add({.op = Op::like, .type = {Kind::boolean}, .args = {text}, .texts = {std::move(written)}});
}

}  // namespace th::query
