#include "ingest/formats/timestamps.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <array>
#include <chrono>

#include "ingest/formats/bad_input.h"

// Abseil's ParseTime takes one layout at a time and turns 23:59:60 and surplus digits into other instants, so the
// fields are read here. The calendar and the zones are the libraries'.
namespace th {
namespace {

constexpr std::array<std::string_view, 12> kMonths{"january",   "february", "march",    "april",
                                                   "may",       "june",     "july",     "august",
                                                   "september", "october",  "november", "december"};
constexpr std::array<std::string_view, 7> kWeekdays{"monday", "tuesday",  "wednesday", "thursday",
                                                    "friday", "saturday", "sunday"};

struct Digits {
  int value = 0;
  int count = 0;
};

struct Cursor {
  std::string_view rest;

  bool at_digit() const { return !rest.empty() && rest[0] >= '0' && rest[0] <= '9'; }

  // Gives the character that it took, or zero.
  char take(std::string_view choices) {
    for (const char choice : choices) {
      if (!rest.starts_with(choice)) continue;
      rest.remove_prefix(1);
      return choice;
    }
    return 0;
  }

  Digits digits(int most) {
    Digits read;
    for (; read.count < most && at_digit(); ++read.count, rest.remove_prefix(1))
      read.value = read.value * 10 + (rest[0] - '0');
    return read;
  }

  bool word(std::string_view lower) {
    if (!absl::StartsWithIgnoreCase({rest.data(), rest.size()}, {lower.data(), lower.size()})) return false;
    rest.remove_prefix(lower.size());
    return true;
  }

  // Takes one of the names, whole or as three letters, and gives its position from 1, or zero.
  int name(std::span<const std::string_view> names) {
    for (std::size_t at = 0; at < names.size() && !at_digit(); ++at) {
      if (word(names[at]) || (names[at] == "september" && word("sept")) || word(names[at].substr(0, 3)))
        return static_cast<int>(at) + 1;
    }
    return 0;
  }

  void skip(std::string_view choices) {
    while (take(choices) != 0) {
    }
  }
};

struct Date {
  int year = 0;
  int month = 0;
  int day = 0;
};

struct Clock {
  int hour = 0;
  int minute = 0;
  int second = 0;
  int micros = 0;
};

std::unexpected<Error> not_a_time() { return bad_value("is not a date or time like 2026-01-31T09:30:00Z"); }

Result<Date> with_year(Digits year, int month, int day, const ReadOptions& options) {
  if (year.count == 4) return Date{year.value, month, day};
  if (year.count != 2) return not_a_time();
  if (!options.century_start)
    return ambiguous("has a year of two digits; set century_start=1950, or another first year that they can mean");
  const int first = *options.century_start;
  return Date{first + (year.value + 100 - first % 100) % 100, month, day};
}

// 31/01/2026, 1/31/2026 or 31.01.2026. No country puts the month first with points.
Result<Date> order_date(Date read, char separator, DateOrder order) {
  const Date swapped{read.year, read.day, read.month};
  if (order == DateOrder::day_first || order == DateOrder::month_first)
    return order == DateOrder::month_first ? read : swapped;
  if (separator == '.' || read.month > 12) return swapped;
  if (read.day > 12 || read.day == read.month) return read;
  return ambiguous("could have the day or the month first; set date_order=dmy or date_order=mdy");
}

Result<Date> read_date(Cursor& cursor, const ReadOptions& options) {
  const DateOrder order = options.date_order;
  if (cursor.name(kWeekdays) != 0) cursor.skip(", ");
  if (const int month = cursor.name(kMonths)) {
    cursor.skip(". ");
    const int day = cursor.digits(2).value;
    if (cursor.take(", ") == 0) return not_a_time();
    cursor.skip(" ");
    return with_year(cursor.digits(4), month, day, options);
  }
  const Digits first = cursor.digits(8);
  if (first.count == 8) return Date{first.value / 10000, first.value / 100 % 100, first.value % 100};
  const char separator = cursor.take("-/. ");
  const int named = cursor.name(kMonths);
  const int second = named != 0 ? named : cursor.digits(2).value;
  if (separator == 0 || first.count == 0 || cursor.take({&separator, 1}) == 0) return not_a_time();
  if (first.count == 4) return Date{first.value, second, cursor.digits(2).value};
  if (first.count > 2) return not_a_time();
  const Digits last = cursor.digits(4);
  if (order == DateOrder::year_first && last.count <= 2) return with_year(first, second, last.value, options);
  if (named != 0) return with_year(last, named, first.value, options);
  const Date read = TH_TRY(with_year(last, first.value, second, options));
  if (last.count == 2 && order == DateOrder::unknown)
    return ambiguous("could have its year first or last; set date_order=dmy, date_order=mdy or date_order=ymd");
  return order_date(read, separator, order);
}

Result<int> read_micros(Cursor& cursor, bool truncate) {
  Digits fraction = cursor.digits(6);
  if (fraction.count == 0) return not_a_time();
  for (; fraction.count < 6; ++fraction.count) fraction.value *= 10;
  while (cursor.at_digit()) {
    if (cursor.digits(1).value != 0 && !truncate)
      return bad_value("is finer than a microsecond; set nanoseconds=truncate to drop the rest");
  }
  return fraction.value;
}

Result<Clock> read_clock(Cursor& cursor, const ReadOptions& options) {
  const Digits hour = cursor.digits(2);
  const bool colons = cursor.take(":") != 0;
  const Digits minute = cursor.digits(2);
  if (hour.count == 0 || minute.count != 2) return not_a_time();
  Clock clock{.hour = hour.value, .minute = minute.value};
  if (colons ? cursor.take(":") != 0 : cursor.at_digit()) {
    const Digits second = cursor.digits(2);
    if (second.count != 2) return not_a_time();
    clock.second = second.value;
    if (cursor.take(".,") != 0) clock.micros = TH_TRY(read_micros(cursor, options.truncate_nanoseconds));
  }
  if (cursor.rest != "Z") {
    cursor.skip(" ");
    cursor.word("\u202f");
    if (const bool afternoon = cursor.word("pm"); afternoon || cursor.word("am")) {
      if (clock.hour < 1 || clock.hour > 12) return bad_value("is not a time of day");
      clock.hour = clock.hour % 12 + (afternoon ? 12 : 0);
    }
  }
  if (clock.hour > 23 || clock.minute > 59 || clock.second > 59) return bad_value("is not a time of day");
  return clock;
}

// Seconds east of UTC at a local time. The start of a day has one meaning even if the clocks change then.
Result<std::int64_t> offset_in(absl::TimeZone zone, std::int64_t local_s, bool whole_day) {
  const absl::TimeZone::TimeInfo found = zone.At(absl::CivilSecond(1970) + local_s);
  if (found.kind != absl::TimeZone::TimeInfo::UNIQUE && !whole_day) {
    return ambiguous("is {} when the clocks change in {}; write it with its offset",
                     found.kind == absl::TimeZone::TimeInfo::SKIPPED ? "skipped" : "repeated", zone.name());
  }
  return local_s - absl::ToUnixSeconds(found.pre);
}

}  // namespace

std::optional<int> parse_offset(std::string_view text) {
  if (text == "Z" || text == "z") return 0;
  Cursor cursor{text};
  if ((cursor.word("utc") || cursor.word("gmt")) && cursor.rest.empty()) return 0;
  const char sign = cursor.word("\u2212") ? '-' : cursor.take("+-");
  const Digits hours = cursor.digits(2);
  const bool colon = cursor.take(":") != 0;
  const Digits minutes = cursor.digits(2);
  if (sign == 0 || hours.count == 0 || minutes.count == 1 || (colon && minutes.count == 0)) return std::nullopt;
  if (minutes.value > 59 || !(cursor.rest.empty() || cursor.rest == " UTC")) return std::nullopt;
  // No place is further from UTC, and 09:00-17:00 is a span of hours.
  const int offset_minutes = hours.value * 60 + minutes.value;
  if (offset_minutes > (sign == '-' ? 12 : 14) * 60) return std::nullopt;
  return (sign == '-' ? -60 : 60) * offset_minutes;
}

Result<std::int64_t> parse_timestamp(std::string_view text, const ReadOptions& options) {
  namespace chrono = std::chrono;
  Cursor cursor{text};
  const Date date = TH_TRY(read_date(cursor, options));
  const bool whole_day = cursor.rest.empty();
  if (!whole_day && cursor.take("Tt, ") == 0) return not_a_time();
  cursor.skip(" ");
  const Clock clock = whole_day ? Clock{} : TH_TRY(read_clock(cursor, options));
  const chrono::year_month_day day{chrono::year(date.year), chrono::month(static_cast<unsigned>(date.month)),
                                   chrono::day(static_cast<unsigned>(date.day))};
  if (!day.ok()) return bad_value("is not a day of the calendar");
  const std::int64_t local_s = chrono::sys_seconds(chrono::sys_days(day)).time_since_epoch().count() +
                               clock.hour * 3600L + clock.minute * 60L + clock.second;

  cursor.skip(" ");
  std::int64_t offset_s = 0;
  if (!cursor.rest.empty()) {
    const std::optional<int> written = parse_offset(cursor.rest);
    if (!written) return bad_value("ends in {}, which is not an offset like Z or +05:30", quoted_text(cursor.rest));
    offset_s = *written;
  } else if (options.timezone && !(whole_day && options.dates_in_utc)) {
    offset_s = TH_TRY(offset_in(*options.timezone, local_s, whole_day));
  } else if (!whole_day) {
    return ambiguous(
        "has no offset from UTC; set timezone=UTC, or the zone that it is in, such as timezone=Europe/Paris. A zone "
        "also moves the "
        "midnight of each date without a time, so first delete any such rows that were loaded without it");
  } else if (options.saw_utc_date) {
    *options.saw_utc_date = true;
  }
  return (local_s - offset_s) * 1'000'000 + clock.micros;
}

Result<TimeParts> find_time_parts(std::string_view text, const ReadOptions& options) {
  std::ignore = TH_TRY(parse_timestamp(text, options));
  Cursor cursor{text};
  std::ignore = TH_TRY(read_date(cursor, options));
  if (cursor.take("Tt, ") == 0) return TimeParts{cursor.rest, cursor.rest};
  cursor.skip(" ");
  std::string_view clock = cursor.rest;
  std::ignore = TH_TRY(read_clock(cursor, options));
  cursor.skip(" ");
  clock.remove_prefix(std::min(clock.find_first_not_of("0123456789:"), clock.size()));
  return TimeParts{clock.substr(0, clock.find_first_not_of("0123456789.,")), cursor.rest};
}

Result<std::int64_t> parse_written_date(std::string_view text, const ReadOptions& options) {
  std::ignore = TH_TRY(parse_timestamp(text, options));
  Cursor cursor{text};
  const Date date = TH_TRY(read_date(cursor, options));
  return absl::ToUnixMicros(absl::FromCivil(absl::CivilDay(date.year, date.month, date.day), absl::UTCTimeZone()));
}

// absl::FormatTime() would take more than all the rest of an exported row.
void append_timestamp(std::string& out, std::int64_t time_us) {
  using namespace std::chrono;
  const sys_time<microseconds> time{microseconds(time_us)};
  if (time < sys_days(year(0) / 1 / 1) || time >= sys_days(year(10'000) / 1 / 1)) {
    out += absl::FormatTime("%E4Y-%m-%dT%H:%M:%E*SZ", absl::FromUnixMicros(time_us), absl::UTCTimeZone());
    return;
  }
  const year_month_day date(floor<days>(time));
  const hh_mm_ss clock(time - floor<days>(time));
  auto text = std::to_array("0000-00-00T00:00:00.000000");
  const auto put = [&text](std::size_t last, auto number) {
    for (; number > 0; number /= 10) text[last--] = static_cast<char>('0' + number % 10);
  };
  put(3, static_cast<int>(date.year()));
  put(6, static_cast<unsigned>(date.month()));
  put(9, static_cast<unsigned>(date.day()));
  put(12, clock.hours().count());
  put(15, clock.minutes().count());
  put(18, clock.seconds().count());
  put(25, clock.subseconds().count());
  std::string_view shortest(text.data(), text.size() - 1);
  shortest = shortest.substr(0, shortest.find_last_not_of('0') + 1);
  if (shortest.ends_with('.')) shortest.remove_suffix(1);
  out.append(shortest).push_back('Z');
}

std::string format_timestamp(std::int64_t time_us) {
  std::string text;
  append_timestamp(text, time_us);
  return text;
}

}  // namespace th
