#include "query/run/calendar.h"

#include <absl/time/civil_time.h>

#include <algorithm>

namespace th::query {
namespace {

constexpr absl::CivilDay kEpoch(1970, 1, 1);

absl::CivilDay day_of(std::int64_t time_us) { return kEpoch + floor_divide(time_us, kDayUs); }
Int128 start_of(absl::CivilDay day) { return Int128{day - kEpoch} * kDayUs; }

std::int64_t within(std::int64_t number, std::int64_t period) { return (number % period + period) % period; }

}  // namespace

std::int64_t part_of(std::int64_t time_us, TimePart part) {
  const std::int64_t days_since_monday = within(floor_divide(time_us, kDayUs) + 3, 7);
  switch (part) {
    case TimePart::second:
      return within(time_us, 60 * kSecondUs) / kSecondUs;
    case TimePart::minute:
      return within(time_us, kHourUs) / (60 * kSecondUs);
    case TimePart::hour:
      return within(time_us, kDayUs) / kHourUs;
    case TimePart::day:
      return day_of(time_us).day();
    case TimePart::dow:
      return (days_since_monday + 1) % 7;
    case TimePart::isodow:
      return days_since_monday + 1;
    case TimePart::doy:
      return absl::GetYearDay(day_of(time_us));
    case TimePart::week:  // A week belongs to the year of its Thursday.
      return (absl::GetYearDay(day_of(time_us) + (3 - days_since_monday)) + 6) / 7;
    case TimePart::month:
      return day_of(time_us).month();
    case TimePart::quarter:
      return (day_of(time_us).month() + 2) / 3;
    default:
      return day_of(time_us).year();
  }
}

Int128 month_bucket_of(std::int64_t time_us, std::int64_t months) {
  const absl::CivilMonth month(day_of(time_us));
  return start_of(month - within(month - absl::CivilMonth(2000, 1), months));
}

Int128 add_months(std::int64_t time_us, std::int64_t months) {
  const absl::CivilDay day = day_of(time_us);
  const absl::CivilMonth month = absl::CivilMonth(day) + months;
  return start_of(std::min(absl::CivilDay(month) + (day.day() - 1), absl::CivilDay(month + 1) - 1)) +
         within(time_us, kDayUs);
}

}  // namespace th::query
