#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "tallyhost/instant.h"

namespace tallyhost {
namespace detail {

// Consumes a timestamp from the left. The first mismatch sticks.
class TimeScanner {
 public:
  explicit TimeScanner(std::string_view text) : text_(text) {}

  bool finished() const { return ok_ && text_.empty(); }
  bool dropped_digits() const { return finer_; }

  bool take(std::string_view any_of) {
    if (text_.empty() || any_of.find(text_.front()) == std::string_view::npos) return false;
    text_.remove_prefix(1);
    return true;
  }

  // `digits` digits up to `highest`, then one of `then` unless that is empty.
  int number(int digits, int highest, std::string_view then = {}) {
    int value = 0;
    for (int i = 0; i < digits; ++i) value = value * 10 + digit();
    ok_ = ok_ && value <= highest && (then.empty() || take(then));
    return value;
  }

  std::chrono::nanoseconds fraction() {
    if (!take(".")) return {};
    int nanos = digit() * 100'000'000;
    for (int unit = 10'000'000; at_digit(); unit /= 10) {
      const int next = digit();
      nanos += next * unit;
      finer_ = finer_ || (unit == 0 && next != 0);
    }
    return std::chrono::nanoseconds(nanos);
  }

  std::chrono::minutes offset() {
    if (take("Zz")) return {};
    const bool behind = take("-");
    ok_ = ok_ && (behind || take("+"));
    const int hours = number(2, 23, ":");
    return std::chrono::minutes((hours * 60 + number(2, 59)) * (behind ? -1 : 1));
  }

 private:
  bool at_digit() const { return !text_.empty() && text_.front() >= '0' && text_.front() <= '9'; }
  int digit() {
    ok_ = ok_ && at_digit();
    if (!at_digit()) return 0;
    const int value = text_.front() - '0';
    text_.remove_prefix(1);
    return value;
  }

  std::string_view text_;
  bool ok_ = true;
  bool finer_ = false;
};

inline void append_padded(std::string& out, std::int64_t value, std::size_t digits) {
  const std::string text = std::to_string(value);
  out.append(digits - std::min(digits, text.size()), '0').append(text);
}

enum class TimeFault : std::uint8_t { malformed, leap_second, too_fine };

[[gnu::noinline]] inline std::variant<Instant, TimeFault> read_instant(std::string_view text) {
  namespace chrono = std::chrono;
  TimeScanner in(text);
  const chrono::year year(in.number(4, 9999, "-"));
  const chrono::month month(static_cast<unsigned>(in.number(2, 12, "-")));
  const chrono::day day(static_cast<unsigned>(in.number(2, 31, "Tt ")));
  chrono::nanoseconds clock = chrono::hours(in.number(2, 23, ":"));
  clock += chrono::minutes(in.number(2, 59, ":"));
  const chrono::seconds second(in.number(2, 60));
  clock += second + in.fraction();
  clock -= in.offset();
  const chrono::year_month_day date(year, month, day);
  if (!in.finished() || !date.ok()) return TimeFault::malformed;
  if (second == chrono::minutes(1)) return TimeFault::leap_second;
  if (in.dropped_digits()) return TimeFault::too_fine;
  return Instant(chrono::sys_days(date)) + clock;
}

}  // namespace detail

// Reads RFC 3339. Empty too for a leap second, and for a time between two nanoseconds.
inline std::optional<Instant> parse_instant(std::string_view text) {
  const auto read = detail::read_instant(text);
  const Instant* const instant = std::get_if<Instant>(&read);
  return instant != nullptr ? std::optional(*instant) : std::nullopt;
}

// The same, but empty for a time between two microseconds.
inline std::optional<Time> parse_time(std::string_view text) {
  const std::optional<Instant> instant = parse_instant(text);
  return instant && *instant == instant->floor() ? std::optional(instant->floor()) : std::nullopt;
}

// RFC 3339 in UTC, with no, six or nine digits after the second.
[[gnu::noinline]] inline std::string format_time(const Instant& instant) {
  const Time time = instant.floor();
  constexpr std::chrono::sys_days kFirst = std::chrono::year::min() / 1 / 1;
  constexpr std::chrono::sys_days kLast = std::chrono::year::max() / 12 / 31;
  if (time < kFirst || time >= kLast) fail("a time is beyond the years that can be printed", abi::Failure::overflow);
  const auto midnight = std::chrono::floor<std::chrono::days>(time);
  const std::chrono::year_month_day date(midnight);
  const std::chrono::hh_mm_ss clock(time - midnight);
  const int year = static_cast<int>(date.year());
  std::string out = year < 0 ? "-" : "";
  detail::append_padded(out, year < 0 ? -year : year, 4);
  detail::append_padded(out += '-', static_cast<unsigned>(date.month()), 2);
  detail::append_padded(out += '-', static_cast<unsigned>(date.day()), 2);
  detail::append_padded(out += 'T', clock.hours().count(), 2);
  detail::append_padded(out += ':', clock.minutes().count(), 2);
  detail::append_padded(out += ':', clock.seconds().count(), 2);
  const std::int64_t rest_ns = std::chrono::nanoseconds(instant - time).count();
  if (clock.subseconds().count() != 0 || rest_ns != 0) detail::append_padded(out += '.', clock.subseconds().count(), 6);
  if (rest_ns != 0) detail::append_padded(out, rest_ns, 3);
  return out + 'Z';
}

}  // namespace tallyhost
