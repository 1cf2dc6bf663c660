#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "tallyhost/values.h"

namespace tallyhost {
namespace detail {

// A time with finer digits, or in a leap second, lies between two microseconds. See detail/fine_times.h.
struct FineTimes {
  // The first few different remainders below a microsecond are kept, since each costs a run.
  void note(std::uint64_t remainder) {
    ++count;
    const auto end = remainders.begin() + kept;
    if (kept < remainders.size() && std::find(remainders.begin(), end, remainder) == end)
      remainders[kept++] = remainder;
  }

  std::uint64_t least_raised = 0;  // A time with a smaller remainder is rounded down.
  std::size_t count = 0;           // That have been read.
  std::array<std::uint64_t, 4> remainders{};
  std::size_t kept = 0;
};
inline FineTimes fine_times;

// Remainders count in parts of a microsecond, of which it has so many. A leap second has the greatest of all.
inline constexpr std::uint64_t kWholeRemainder = 1'000'000'000'000'000'000;

// Consumes a timestamp from the left. The first mismatch sticks.
class TimeScanner {
 public:
  explicit TimeScanner(std::string_view text) : text_(text) {}

  bool finished() const { return ok_ && text_.empty(); }
  bool dropped_digits() const { return finer_; }
  std::uint64_t remainder() const { return remainder_; }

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

  std::chrono::microseconds fraction() {
    if (!take(".")) return {};
    int micros = digit() * 100'000;
    std::uint64_t part = kWholeRemainder;
    for (int unit = 10'000; at_digit(); unit /= 10) {
      const int next = digit();
      micros += next * unit;
      finer_ = finer_ || (unit == 0 && next != 0);
      if (unit == 0) remainder_ += static_cast<std::uint64_t>(next) * (part /= 10);
    }
    return std::chrono::microseconds(micros);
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
  std::uint64_t remainder_ = 0;
};

inline void append_padded(std::string& out, std::int64_t value, std::size_t digits) {
  const std::string text = std::to_string(value);
  out.append(digits - std::min(digits, text.size()), '0').append(text);
}

}  // namespace detail

// Reads RFC 3339. A time between two microseconds rounds up, which keeps `from <= ts < to` exact.
inline std::optional<Time> parse_time(std::string_view text) {
  namespace chrono = std::chrono;
  detail::TimeScanner in(text);
  const chrono::year year(in.number(4, 9999, "-"));
  const chrono::month month(static_cast<unsigned>(in.number(2, 12, "-")));
  const chrono::day day(static_cast<unsigned>(in.number(2, 31, "Tt ")));
  chrono::microseconds clock = chrono::hours(in.number(2, 23, ":"));
  clock += chrono::minutes(in.number(2, 59, ":"));
  constexpr chrono::microseconds kTick(1);
  const chrono::seconds second(in.number(2, 60));
  clock += std::min<chrono::microseconds>(second + in.fraction(), chrono::minutes(1) - kTick);
  clock -= in.offset();
  const chrono::year_month_day date(year, month, day);
  if (!in.finished() || !date.ok()) return std::nullopt;
  if (in.dropped_digits() || second == chrono::minutes(1)) {
    const std::uint64_t remainder = second == chrono::minutes(1) ? detail::kWholeRemainder : in.remainder();
    detail::fine_times.note(remainder);
    if (remainder >= detail::fine_times.least_raised) clock += kTick;
  }
  return chrono::sys_days(date) + clock;
}

// RFC 3339 in UTC, with a fraction only if there is one.
inline std::string format_time(Time time) {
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
  if (clock.subseconds().count() != 0) detail::append_padded(out += '.', clock.subseconds().count(), 6);
  return out + 'Z';
}

}  // namespace tallyhost
