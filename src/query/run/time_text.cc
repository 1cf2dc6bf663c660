#include "query/run/time_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "ingest/formats/bad_input.h"
#include "query/run/calendar.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

constexpr std::int64_t kMinuteUs = 60 * kSecondUs;
constexpr std::string_view kMonths =
    "January  February March    April    May      June     July     August   SeptemberOctober  November December ";
constexpr std::string_view kDays = "Monday   Tuesday  WednesdayThursday Friday   Saturday Sunday   ";
constexpr std::size_t kNameBytes = 9;

template <TimePart Part>
std::int64_t part(std::int64_t time_us) {
  return part_of(time_us, Part);
}
std::int64_t fraction_us(std::int64_t time_us) { return (time_us % kSecondUs + kSecondUs) % kSecondUs; }
std::int64_t hour_of_twelve(std::int64_t time_us) { return (part_of(time_us, TimePart::hour) + 11) % 12 + 1; }
std::int64_t half_of_day(std::int64_t time_us) { return part_of(time_us, TimePart::hour) / 12 + 1; }
std::int64_t iso_year(std::int64_t time_us) {
  const std::int64_t week = part_of(time_us, TimePart::week);
  const std::int64_t month = part_of(time_us, TimePart::month);
  return part_of(time_us, TimePart::year) + (week == 1 && month == 12 ? 1 : 0) - (week > 50 && month == 1 ? 1 : 0);
}

struct Field {
  std::string_view pattern;  // Of to_char.
  char letter = 0;           // Of strftime.
  std::int64_t unit_us = 0;
  std::size_t width = 0;
  std::int64_t (*value)(std::int64_t time_us) = nullptr;
  std::string_view names;  // From 1.
};

// Plans name them by place. A pattern comes before those that it starts with.
constexpr std::array kFields{
    Field{"YYYY", 'Y', kDayUs, 4, part<TimePart::year>},
    Field{"YY", 'y', kDayUs, 2, [](std::int64_t time_us) { return std::abs(part_of(time_us, TimePart::year)) % 100; }},
    Field{"IYYY", 'G', kDayUs, 4, iso_year},
    Field{"IW", 'V', kDayUs, 2, part<TimePart::week>},
    Field{"ID", 'u', kDayUs, 1, part<TimePart::isodow>},
    Field{"Q", 0, kDayUs, 1, part<TimePart::quarter>},
    Field{"MM", 'm', kDayUs, 2, part<TimePart::month>},
    Field{"MONTH", 'B', kDayUs, kNameBytes, part<TimePart::month>, kMonths},
    Field{"MON", 'b', kDayUs, 3, part<TimePart::month>, kMonths},
    Field{"WW", 0, kDayUs, 2, [](std::int64_t time_us) { return (part_of(time_us, TimePart::doy) + 6) / 7; }},
    Field{"DDD", 'j', kDayUs, 3, part<TimePart::doy>},
    Field{"DD", 'd', kDayUs, 2, part<TimePart::day>},
    Field{"DAY", 'A', kDayUs, kNameBytes, part<TimePart::isodow>, kDays},
    Field{"DY", 'a', kDayUs, 3, part<TimePart::isodow>, kDays},
    Field{"D", 0, kDayUs, 1, [](std::int64_t time_us) { return part_of(time_us, TimePart::dow) + 1; }},
    Field{"HH24", 'H', kHourUs, 2, part<TimePart::hour>},
    Field{"HH12", 'I', kHourUs, 2, hour_of_twelve},
    Field{"HH", 0, kHourUs, 2, hour_of_twelve},
    Field{"AM", 'p', kHourUs, 2, half_of_day, "AM       PM       "},
    Field{"PM", 0, kHourUs, 2, half_of_day, "AM       PM       "},
    Field{"MI", 'M', kMinuteUs, 2, part<TimePart::minute>},
    Field{"SS", 'S', kSecondUs, 2, part<TimePart::second>},
    Field{"MS", 'g', 1000, 3, [](std::int64_t time_us) { return fraction_us(time_us) / 1000; }},
    Field{"US", 'f', 1, 6, fraction_us},
};

// Above a field's place.
constexpr std::int64_t kPlaces = 0xff;
constexpr std::int64_t kUnpadded = 0x100;
constexpr std::int64_t kUpperCase = 0x200;
constexpr std::int64_t kLowerCase = 0x400;

void add_field(TimeFormat& format, const Field& field, std::int64_t manner) {
  format.fields.push_back((&field - kFields.data()) | manner);
  format.texts.emplace_back();
  format.unit_us = std::min(format.unit_us, field.unit_us);
}

// Of a field as it is written: MON, mon, or else Mon.
std::int64_t case_of(std::string_view written) {
  return absl::ascii_islower(written.front()) ? kLowerCase : absl::ascii_isupper(written.back()) ? kUpperCase : 0;
}

bool starts_with(std::string_view text, std::string_view word) {
  return absl::StartsWithIgnoreCase({text.data(), text.size()}, {word.data(), word.size()});
}

void append_name(std::string& out, std::string_view name, std::int64_t manner) {
  if ((manner & kUnpadded) != 0) name = name.substr(0, name.find(' '));
  for (const char each : name) {
    out += (manner & kUpperCase) != 0   ? absl::ascii_toupper(each)
           : (manner & kLowerCase) != 0 ? absl::ascii_tolower(each)
                                        : each;
  }
}

}  // namespace

// PostgreSQL copies letters that it does not know. Here they are refused, as they may be one of its rarer fields.
Result<TimeFormat> read_to_char_format(std::string_view pattern) {
  TimeFormat format{.unit_us = kDayUs};
  for (bool is_quoted = false; !pattern.empty();) {
    const bool is_unpadded = !is_quoted && starts_with(pattern, "FM");
    pattern.remove_prefix(is_unpadded ? 2 : 0);
    const auto* const field =
        std::ranges::find_if(kFields, [&](const Field& each) { return starts_with(pattern, each.pattern); });
    if (!is_quoted && field != kFields.end() && !starts_with(pattern, "SSS")) {
      const bool keeps_zeros = field->unit_us < kSecondUs;
      add_field(format, *field,
                case_of(pattern.substr(0, field->pattern.size())) | (is_unpadded && !keeps_zeros ? kUnpadded : 0));
      pattern.remove_prefix(field->pattern.size());
      continue;
    }
    if (is_unpadded || pattern[0] == '\\' || (!is_quoted && absl::ascii_isalpha(pattern[0])))
      return unsupported(fmt::format("the pattern of to_char at {}", quoted_text(pattern)));
    is_quoted ^= pattern[0] == '"';
    if (pattern[0] != '"') format.texts.back() += pattern[0];
    pattern.remove_prefix(1);
  }
  return format;
}

Result<TimeFormat> read_strftime_format(std::string_view pattern) {
  TimeFormat format{.unit_us = kDayUs};
  while (!pattern.empty()) {
    if (pattern[0] != '%' || pattern.starts_with("%%")) {
      format.texts.back() += pattern[0];
      pattern.remove_prefix(pattern[0] == '%' ? 2 : 1);
      continue;
    }
    const std::size_t size = pattern.starts_with("%-") ? 3 : 2;
    const char letter = pattern.size() >= size ? pattern[size - 1] : '\0';
    const auto* const field = std::ranges::find(kFields, letter, &Field::letter);
    if (letter == 0 || field == kFields.end())
      return unsupported(fmt::format("the pattern of strftime at {}", quoted_text(pattern)));
    add_field(format, *field, size == 3 || !field->names.empty() ? kUnpadded : 0);
    pattern.remove_prefix(size);
  }
  return format;
}

bool is_sound_format(std::span<const std::int64_t> fields, std::span<const std::string> texts) {
  return texts.size() == fields.size() + 1 &&
         std::ranges::all_of(fields, [](std::int64_t field) { return (field & kPlaces) < std::ssize(kFields); });
}

void append_formatted(std::string& out, std::int64_t time_us, std::span<const std::int64_t> fields,
                      std::span<const std::string> texts) {
  for (std::size_t at = 0; at < fields.size(); ++at) {
    out += texts[at];
    const Field& field = kFields[fields[at] & kPlaces];
    const std::int64_t value = field.value(time_us);
    if (field.names.empty()) {
      fmt::format_to(std::back_inserter(out), "{:0{}}", value, (fields[at] & kUnpadded) != 0 ? 1 : field.width);
    } else {
      append_name(out, field.names.substr((value - 1) * kNameBytes, field.width), fields[at]);
    }
  }
  out += texts.back();
}

void append_date(std::string& out, std::int64_t time_us) {
  fmt::format_to(std::back_inserter(out), "{:04}-{:02}-{:02}", part_of(time_us, TimePart::year),
                 part_of(time_us, TimePart::month), part_of(time_us, TimePart::day));
}

void append_clock(std::string& out, std::int64_t length_us) {
  fmt::format_to(std::back_inserter(out), "{:02}:{:02}:{:02}.{:06}", length_us / kHourUs, length_us / kMinuteUs % 60,
                 length_us / kSecondUs % 60, length_us % kSecondUs);
  out.resize(out.find_last_not_of('0') + 1);
  if (out.back() == '.') out.pop_back();
}

void append_date_and_time(std::string& out, std::int64_t time_us) {
  append_date(out, time_us);
  out += ' ';
  append_clock(out, (time_us % kDayUs + kDayUs) % kDayUs);
}

void append_interval(std::string& out, Int128 length_us) {
  const auto days = static_cast<std::int64_t>(length_us / kDayUs);
  const auto rest_us = static_cast<std::int64_t>(length_us % kDayUs);
  if (days != 0) out += fmt::format("{} day{}{}", days, std::abs(days) == 1 ? "" : "s", rest_us != 0 ? " " : "");
  if (rest_us < 0) out += '-';
  if (rest_us != 0 || days == 0) append_clock(out, std::abs(rest_us));
}

}  // namespace th::query
