#include "pgwire/values.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <charconv>

#include "ingest/formats/bad_input.h"
#include "pgwire/sqlstate.h"
#include "query/run/calendar.h"

namespace th::pgwire {
namespace {

using query::floor_divide;
using query::kDayUs;
using query::kSecondUs;

constexpr int kBase = 10'000;
constexpr std::uint16_t kNegative = 0x4000;
// These bound the time that a parameter takes on a loop.
constexpr int kMostNumericDigits = 64;  // On either side of the point.
constexpr std::size_t kMostElements = 100'000;

// It has an exponent from `plain_below` on.
template <class Float>
void append_shortest(Bytes& out, Float number, Float plain_below) {
  if (std::isnan(number)) return void(out += "NaN");
  if (std::isinf(number)) return void(out += number < 0 ? "-Infinity" : "Infinity");
  const bool is_plain = number == 0 || (std::abs(number) >= Float(1e-4) && std::abs(number) < plain_below);
  std::array<char, 32> text;  // NOLINT(*-member-init): written before it is read
  const auto format = is_plain ? std::chars_format::fixed : std::chars_format::scientific;
  out.append(text.begin(), std::to_chars(text.begin(), text.end(), number, format).ptr);
}

// A time is put together here and appended once, which takes a third as long as appending its parts.
class TimeText {
 public:
  void add(char sign) { *end_++ = sign; }
  void add_pair(std::uint64_t number) {
    add(static_cast<char>('0' + number / 10));
    add(static_cast<char>('0' + number % 10));
  }
  // With at least two digits.
  void add_number(std::uint64_t number) {
    number < 100 ? add_pair(number) : void(end_ = std::to_chars(end_, text_.end(), number).ptr);
  }

  void add_date(std::int64_t days) {
    // The calendar repeats after 400 years, and that of the library has only 65,535 of them.
    constexpr std::int64_t kDaysOfACycle = 146'097;
    const std::int64_t cycles = floor_divide(days, kDaysOfACycle);
    const std::chrono::year_month_day date{std::chrono::sys_days(std::chrono::days(days - cycles * kDaysOfACycle))};
    const std::int64_t year = static_cast<int>(date.year()) + 400 * cycles;
    is_before_christ_ = year <= 0;
    const std::int64_t shown = is_before_christ_ ? 1 - year : year;
    add_number(shown / 100);
    add_pair(shown % 100);
    add('-');
    add_pair(static_cast<unsigned>(date.month()));
    add('-');
    add_pair(static_cast<unsigned>(date.day()));
  }

  void add_clock(std::uint64_t time_us) {
    const std::uint64_t seconds = time_us / kSecondUs;
    const std::uint64_t fraction = time_us % kSecondUs;
    add_number(seconds / 3600);
    add(':');
    add_pair(seconds / 60 % 60);
    add(':');
    add_pair(seconds % 60);
    if (fraction == 0) return;
    add('.');
    add_pair(fraction / 10'000);
    add_pair(fraction / 100 % 100);
    add_pair(fraction % 100);
    while (end_[-1] == '0') --end_;
  }

  void add_offset(int offset_s) {
    add(offset_s < 0 ? '-' : '+');
    add_clock(std::abs(offset_s) * kSecondUs);
    if (offset_s % 60 == 0) end_ -= offset_s % 3600 == 0 ? 6 : 3;
  }

  void append_to(Bytes& out) const {
    out.append(text_.data(), end_ - text_.data());
    if (is_before_christ_) out += " BC";
  }

 private:
  std::array<char, 48> text_;  // NOLINT(*-member-init): written before it is read
  char* end_ = text_.data();
  bool is_before_christ_ = false;
};

std::unexpected<Error> malformed_array(std::string_view text) {
  return refuse("invalid_text_representation", "{} is not an array of one dimension", quoted_text(text));
}

std::unexpected<Error> too_many_elements() {
  return refuse("program_limit_exceeded", "an array may have {} elements", kMostElements);
}

void skip_spaces(std::string_view& rest) {
  while (!rest.empty() && absl::ascii_isspace(rest[0])) rest.remove_prefix(1);
}

// Leaves what follows it. False if there is none.
bool take_element(std::string_view& rest, Elements& elements) {
  skip_spaces(rest);
  const bool is_quoted = rest.starts_with('"');
  const std::string_view ends = is_quoted ? "\"" : ",{}\"";
  std::string text;
  std::size_t at = is_quoted ? 1 : 0;
  for (; at < rest.size() && !ends.contains(rest[at]); ++at)
    text += rest[at] == '\\' && at + 1 < rest.size() ? rest[++at] : rest[at];
  if (at == rest.size() || at == 0) return false;
  rest.remove_prefix(is_quoted ? at + 1 : at);
  skip_spaces(rest);
  if (!is_quoted) absl::StripTrailingAsciiWhitespace(&text);
  elements.push_back(!is_quoted && absl::EqualsIgnoreCase(text, "null") ? std::nullopt : std::optional(text));
  return true;
}

}  // namespace

void append_float(Bytes& out, double number) { append_shortest(out, number, 1e15); }
void append_float(Bytes& out, float number) { append_shortest(out, number, 1e6F); }

void append_date(Bytes& out, std::int64_t time_us) {
  TimeText text;
  text.add_date(floor_divide(time_us, kDayUs));
  text.append_to(out);
}

void append_time(Bytes& out, std::int64_t time_us, const absl::TimeZone* zone) {
  static const absl::TimeZone kUtc = absl::UTCTimeZone();
  const int offset_s = zone != nullptr && *zone != kUtc ? zone->At(absl::FromUnixMicros(time_us)).offset : 0;
  // The offset is added to the time of day, so that nothing overflows.
  const std::int64_t clock_us = time_us % kDayUs + offset_s * kSecondUs;
  const std::int64_t more_days = floor_divide(clock_us, kDayUs);
  TimeText text;
  text.add_date(time_us / kDayUs + more_days);
  text.add(' ');
  text.add_clock(clock_us - more_days * kDayUs);
  if (zone != nullptr) text.add_offset(offset_s);
  text.append_to(out);
}

void append_interval(Bytes& out, std::int64_t months, std::int64_t days, std::int64_t time_us) {
  const std::size_t start = out.size();
  for (const auto& [count, unit] : {std::pair(months, "mon"), std::pair(days, "day")}) {
    if (count != 0) fmt::format_to(std::back_inserter(out), "{} {}{} ", count, unit, count == 1 ? "" : "s");
  }
  if (time_us == 0 && out.size() > start) return out.pop_back();
  TimeText text;
  if (time_us < 0) text.add('-');
  text.add_clock(time_us < 0 ? -static_cast<std::uint64_t>(time_us) : time_us);
  text.append_to(out);
}

// ---- Numerics

void put_numeric(Bytes& out, Int128 unscaled, int scale) {
  std::array<std::uint16_t, 12> digits{};  // The lowest first.
  int count = 0;
  const auto split = [&](auto magnitude) {
    if (const int odd = scale % 4; odd != 0) {
      const auto unit = static_cast<unsigned>(query::power_of_ten(odd));
      digits[count++] = magnitude % unit * (kBase / unit);
      magnitude /= unit;
    }
    for (; magnitude != 0; magnitude /= kBase) digits[count++] = magnitude % kBase;
  };
  const auto magnitude = static_cast<__uint128_t>(unscaled < 0 ? -unscaled : unscaled);
  magnitude >> 64 == 0 ? split(static_cast<std::uint64_t>(magnitude)) : split(magnitude);
  if (unscaled == 0) count = 0;
  int lowest = 0;
  while (lowest < count && digits[lowest] == 0) ++lowest;
  put<std::int16_t>(out, count - lowest);
  put<std::int16_t>(out, count == 0 ? 0 : count - 1 - (scale + 3) / 4);
  put<std::uint16_t>(out, unscaled < 0 ? kNegative : 0);
  put<std::int16_t>(out, scale);
  while (count > lowest) put(out, digits[--count]);
}

Result<std::string> read_numeric(std::string_view binary) {
  Reader fields(binary);
  const int count = fields.number<std::uint16_t>();
  const int weight = fields.number<std::int16_t>();
  const auto sign = fields.number<std::uint16_t>();
  const int scale = fields.number<std::uint16_t>();
  std::vector<std::uint16_t> digits;
  while (std::ssize(digits) < count && fields.is_sound()) digits.push_back(fields.number<std::uint16_t>());
  if (!fields.finish() || std::ranges::any_of(digits, [](int digit) { return digit >= kBase; }))
    return refuse("invalid_binary_representation", "incorrect binary data format of a numeric");
  if ((sign != 0 && sign != kNegative) || scale > kMostNumericDigits || 4 * weight > kMostNumericDigits)
    return refuse("numeric_value_out_of_range", "a numeric must be finite, and have fewer digits");
  const auto digit_at = [&](int power) {
    return weight >= power && weight - power < count ? digits[weight - power] : 0;
  };
  std::string text = fmt::format("{}{}", sign == kNegative ? "-" : "", digit_at(std::max(weight, 0)));
  for (int power = weight - 1; power >= 0; --power) text += std::to_string(kBase + digit_at(power)).substr(1);
  if (scale == 0) return text;
  const std::size_t size = (text += '.').size() + scale;
  for (int power = -1; text.size() < size; --power) text += std::to_string(kBase + digit_at(power)).substr(1);
  return text.substr(0, size);
}

// ---- Arrays

Result<Elements> read_text_array(std::string_view text) {
  std::string_view rest = trimmed(text);
  if (!rest.starts_with('{') || !rest.ends_with('}')) return malformed_array(text);
  Elements elements;
  if (trimmed(rest.substr(1)) == "}") return elements;
  do {
    rest.remove_prefix(1);
    if (elements.size() == kMostElements) return too_many_elements();
    if (!take_element(rest, elements)) return malformed_array(text);
  } while (rest.starts_with(','));
  if (rest != "}") return malformed_array(text);
  return elements;
}

Result<Elements> read_binary_array(std::string_view binary) {
  Reader fields(binary);
  const auto dimensions = fields.number<std::uint32_t>();
  fields.bytes(8);  // Whether it has nulls, and the type of its elements.
  if (dimensions > 1) return refuse("feature_not_supported", "an array may have one dimension");
  const std::uint32_t count = dimensions == 0 ? 0 : fields.number<std::uint32_t>();
  if (count > kMostElements) return too_many_elements();
  fields.bytes(4 * dimensions);  // Its first index.
  Elements elements;
  while (elements.size() < count && fields.is_sound()) {
    const auto size = fields.number<std::uint32_t>();
    elements.push_back(size == UINT32_MAX ? std::nullopt : std::optional<std::string>(fields.bytes(size)));
  }
  if (!fields.finish()) return refuse("invalid_binary_representation", "incorrect binary data format of an array");
  return elements;
}

void put_binary_array(Bytes& out, const Elements& elements, Oid element_type) {
  put<std::int32_t>(out, elements.empty() ? 0 : 1);
  put<std::int32_t>(out, std::ranges::all_of(elements, &Elements::value_type::has_value) ? 0 : 1);
  put(out, element_type);
  if (elements.empty()) return;
  put<std::int32_t>(out, elements.size());
  put<std::int32_t>(out, 1);
  for (const std::optional<std::string>& element : elements) {
    put<std::int32_t>(out, element ? element->size() : -1);
    if (element) out += *element;
  }
}

}  // namespace th::pgwire
