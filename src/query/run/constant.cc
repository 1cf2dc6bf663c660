#include "query/run/constant.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <re2/re2.h>

#include "ingest/formats/bad_input.h"
#include "ingest/formats/timestamps.h"
#include "query/run/arrays.h"
#include "query/run/calendar.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

std::optional<Constant> read_exact(std::string_view text) {
  const bool is_negative = text.starts_with('-');
  text.remove_prefix(is_negative || text.starts_with('+') ? 1 : 0);
  // Zeros at its ends do not count towards its length.
  while (text.size() > kMostDigits && text.starts_with('0')) text.remove_prefix(1);
  while (text.size() > kMostDigits + 1 && text.ends_with('0') && text.contains('.')) text.remove_suffix(1);
  const std::size_t point = text.find('.');
  const std::size_t digits = text.size() - (point != std::string_view::npos ? 1 : 0);
  if (digits == 0 || digits > kMostDigits) return std::nullopt;
  Int128 value = 0;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (at != point && (text[at] < '0' || text[at] > '9')) return std::nullopt;
    if (at != point) value = 10 * value + (text[at] - '0');
  }
  return Constant{{Kind::exact, static_cast<std::uint8_t>(digits - std::min(point, digits))},
                  is_negative ? -value : value};
}

Result<Constant> read_real(std::string_view text) {
  double number = 0;
  if (!absl::SimpleAtod({text.data(), text.size()}, &number) || !std::isfinite(number))
    return bad_sql("{} is not a number that a float64 can hold", quoted_text(text));
  return Constant{{Kind::real}, cell_of(number)};
}

Result<Constant> read_number(std::string_view text) {
  if (std::optional<Constant> exact = read_exact(text)) return *std::move(exact);
  if (text.size() > kMostDigits && text.find_first_not_of("+-.0123456789") == std::string_view::npos)
    return bad_sql("{} has over {} digits; with an exponent such as e0 it is a float", quoted_text(text), kMostDigits);
  return bad_sql("{} is not a number", quoted_text(text));
}

// The sign and the parts of an offset, of which JDBC writes one straight after a date or a time of day.
constexpr std::string_view kOffset = R"(([+-])(\d\d?)(?::?(\d\d)(?::(\d\d))?)?)";

// Takes from the text what the readers of files would not: an offset after a date, or one with seconds.
std::optional<std::int64_t> take_odd_offset(std::string_view& text) {
  static const re2::RE2 kOdd(fmt::format(R"((\d+-\d\d-\d\d |.*:\d\d(?:\.\d+)? ?){})", kOffset));
  re2::StringPiece before;
  std::array<std::string, 4> parts;
  if (!re2::RE2::FullMatch(text, kOdd, &before, parts.data(), &parts[1], &parts[2], &parts[3])) return std::nullopt;
  const std::optional<int> offset_s = parse_offset(parts[0] + parts[1] + (parts[2].empty() ? "" : ":" + parts[2]));
  if (!offset_s) return std::nullopt;
  text = trimmed({before.data(), before.size()});
  return *offset_s + (parts[3].empty() ? 0 : std::stoi(parts[0] + parts[3]));
}

Result<Constant> read_time(std::string_view text, Kind kind, Zone zone) {
  const ReadOptions options{.timezone = absl::UTCTimeZone()};
  std::string_view written = trimmed(text);
  if (written == "epoch") return Constant{{kind}, 0};
  const Result<TimeParts> parts = find_time_parts(written, options);
  const std::optional<std::int64_t> offset_s = !parts ? take_odd_offset(written)
                                               : parts->offset.empty()
                                                   ? std::nullopt
                                                   : std::optional<std::int64_t>(parse_offset(parts->offset));
  if (parts) written = trimmed(written.substr(0, written.size() - parts->offset.size()));
  const Result<std::int64_t> local_us = parse_timestamp(written, options);
  if (!local_us) {
    return bad_sql(
        "{} is not a time such as '2026-01-31' or '2026-01-31T12:00:00Z', with up to six digits after the point",
        quoted_text(text));
  }
  if (kind != Kind::time)
    return Constant{{kind}, kind == Kind::date ? floor_divide(*local_us, kDayUs) * kDayUs : *local_us};
  return Constant{
      {kind},
      offset_s ? *local_us - *offset_s * kSecondUs : ZoneConverter(zone, ZoneConverter::From::local)(*local_us)};
}

// Such as P1DT2H, in lower case.
std::string iso_as_words(std::string text) {
  static const re2::LazyRE2 kMonths{R"(^(p[^t]*\d)m)"};
  re2::RE2::Replace(&text, *kMonths, R"(\1mon)");
  std::erase_if(text, [](char each) { return each == 'p' || each == 't'; });
  return text;
}

// One of the unit.
std::optional<Constant> unit_named(std::string_view name) {
  struct Unit {
    std::string_view names;
    std::int64_t us = 0;
    std::int64_t months = 0;
  };
  constexpr std::array kUnits{Unit{" microsecond microseconds us ", 1},
                              Unit{" millisecond milliseconds ms ", 1000},
                              Unit{" second seconds sec secs s ", kSecondUs},
                              Unit{" minute minutes min mins m ", 60 * kSecondUs},
                              Unit{" hour hours hr hrs h ", kHourUs},
                              Unit{" day days d ", kDayUs},
                              Unit{" week weeks w ", 7 * kDayUs},
                              Unit{" month months mon mons ", 0, 1},
                              Unit{" quarter quarters ", 0, 3},
                              Unit{" year years yr yrs y ", 0, 12}};
  for (const Unit& unit : kUnits) {
    if (unit.names.contains(fmt::format(" {} ", name))) return Constant{.value = unit.us, .months = unit.months};
  }
  return std::nullopt;
}

// Such as '1 day 12 hours', '1.5h', '2 days 12:00:00' or 'PT30H'.
Result<Constant> read_interval(const std::string& text) {
  // Ten thousand years fit, and no sum of them overflows.
  constexpr std::int64_t kMostMonths = 120'000;
  constexpr std::int64_t kMostUs = 31 * kMostMonths * kDayUs;
  static const re2::LazyRE2 kShortClock{R"((^|[ +-])(\d+:\d\d)( |$))"};
  static const re2::LazyRE2 kClock{R"((-?)(\d+):([0-5]\d):([0-5]\d(?:\.\d+)?))"};
  static const re2::LazyRE2 kSign{R"(([+-]) +)"};
  static const re2::LazyRE2 kCount{R"( *\+?(-?\d{1,19}(?:\.\d{1,6})?) *([a-z]+) *)"};
  std::string words = absl::AsciiStrToLower(text);
  if (words.starts_with('p')) words = iso_as_words(std::move(words));
  re2::RE2::GlobalReplace(&words, *kSign, R"(\1)");
  re2::RE2::Replace(&words, *kShortClock, R"(\1\2:00\3)");
  re2::RE2::Replace(&words, *kClock, R"(\1\2h \1\3m \1\4s)");
  re2::StringPiece rest = words;
  Int128 us = 0;
  Int128 months = 0;
  Int128 days = 0;
  bool is_sound = !rest.empty();
  for (std::string number, name; is_sound && re2::RE2::Consume(&rest, *kCount, &number, &name);) {
    const Constant count = read_exact(number).value_or(Constant());
    const std::optional<Constant> unit = unit_named(name);
    const Int128 one = power_of_ten(count.type.scale);
    const Int128 length = count.value.value_or(0) * (unit ? unit->value.value_or(0) + unit->months : 0);
    (unit && unit->months != 0 ? months : us) += length / one;
    if (unit && unit->value >= kDayUs) days += length / one / kDayUs;
    is_sound = unit && length % one == 0 && std::max(us, -us) <= kMostUs && std::max(months, -months) <= kMostMonths;
  }
  if (!is_sound || !rest.empty())
    return bad_sql("{} is not an interval of whole months and microseconds, such as '1 day 12 hours'",
                   quoted_text(text));
  return Constant{.type = {Kind::interval},
                  .value = us,
                  .months = static_cast<std::int64_t>(months),
                  .days = static_cast<std::int64_t>(days)};
}

Result<Constant> read_time_of_day(const std::string& text) {
  static const re2::RE2 kClock(fmt::format(R"( *(\d\d?:\d\d(?::\d\d(?:\.\d+)?)?) *(?:{})? *)", kOffset));
  std::string clock;
  const std::optional<Int128> time_us =
      re2::RE2::FullMatch(text, kClock, &clock) ? read_interval(clock).value_or(Constant()).value : std::nullopt;
  if (time_us && *time_us <= kDayUs) return Constant{{Kind::time_of_day}, time_us};
  return bad_sql("{} is not a time of day such as '09:30' or '23:59:59.5'", quoted_text(text));
}

}  // namespace

std::string_view name_of(Type type) {
  constexpr std::array kNames{"a decimal",   "a float", "a boolean",  "a string",     "a time",       "a date",
                              "an interval", "NULL",    "a quotient", "a local time", "a time of day"};
  if (is_array(type)) return element_of(type) == kText ? "an array of strings" : "an array";
  if (type.kind == Kind::text && type != kText) return is_object_name(type) ? "the name of an object" : "a record";
  return type == Type() ? "an integer" : kNames.at(std::to_underlying(type.kind));
}

Result<Constant> constant_of(const Literal& literal) {
  if (const std::uint32_t number = parameter_of(literal))
    return Constant{.type = {Kind::text}, .value = 0, .parameter = number};
  if (literal.is_text) return Constant{{Kind::text}, 0, literal.text};
  return literal.text.find_first_of("eE") != std::string::npos ? read_real(literal.text) : read_number(literal.text);
}

Type type_for_quoted(Type one, Type other) {
  const bool is_narrower_time = one.is_time() && other.is_time() && (one.kind == Kind::date || other == kInstant);
  const bool is_narrower_number = one.is_number() && other.is_number() && (one == Type() || other.kind == Kind::real);
  return one == kText || one.kind == Kind::unknown || is_narrower_time || is_narrower_number ? other : one;
}

Result<Constant> read_as(Constant constant, Kind kind, Zone zone) {
  if (constant.type != kText || !constant.value || kind == Kind::text || kind == Kind::unknown) return constant;
  if (kind == Kind::real) return read_real(constant.text);
  if (Type{kind}.is_number()) return read_number(without_exponent(trimmed(constant.text)));
  if (Type{kind}.is_time()) return read_time(constant.text, kind, zone);
  if (kind == Kind::interval) return read_interval(constant.text);
  if (kind == Kind::time_of_day) return read_time_of_day(constant.text);
  bool truth = false;
  if (!absl::SimpleAtob(constant.text, &truth)) return bad_sql("{} is not true or false", quoted_text(constant.text));
  return Constant{{Kind::boolean}, truth ? 1 : 0};
}

}  // namespace th::query
