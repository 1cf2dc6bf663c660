#pragma once

#include <cstdint>

#include "query/run/term.h"

// The calendar of UTC, for times in microseconds. Results have 128 bits, so that none overflows.
namespace th::query {

inline constexpr std::int64_t kSecondUs = 1'000'000;
inline constexpr std::int64_t kHourUs = 3600 * kSecondUs;
inline constexpr std::int64_t kDayUs = 24 * kHourUs;
inline constexpr std::int64_t kMondayUs = 10'959 * kDayUs;  // 3 January 2000, from which buckets count.

enum class TimePart : std::uint8_t { second, minute, hour, day, dow, isodow, doy, week, month, quarter, year };

// The divisor is positive.
template <class Number>
Number floor_divide(Number number, Number divisor) {
  return number / divisor - (number % divisor < 0 ? 1 : 0);
}

std::int64_t part_of(std::int64_t time_us, TimePart part);
Int128 month_bucket_of(std::int64_t time_us, std::int64_t months);
// A day that the month lacks becomes its last.
Int128 add_months(std::int64_t time_us, std::int64_t months);

}  // namespace th::query
