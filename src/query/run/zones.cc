#include "query/run/zones.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "ingest/formats/bad_input.h"
#include "query/run/calendar.h"
#include "query/sql/refusal.h"
#include "sandbox/time_zones.h"

namespace th::query {
namespace {

// No zone lists a single change for these years, and they have every kind of year.
constexpr absl::civil_year_t kFirstModelYear = 2101;
constexpr absl::civil_year_t kEndYear = 2129;
constexpr absl::CivilSecond kEpoch(1970);
constexpr std::int64_t kEndS = absl::CivilSecond(kEndYear) - kEpoch;

constexpr std::int64_t kOffsets = 1 << 18;
constexpr std::int64_t kBeforeAllS = INT64_MIN / kOffsets;

std::int64_t item_of(std::int64_t time_s, int offset_s) { return time_s * kOffsets + (offset_s + kOffsets / 2); }
std::int64_t offset_s_of(std::int64_t item) { return (item & (kOffsets - 1)) - kOffsets / 2; }

// The same day and time in a listed year with the same calendar.
std::int64_t in_model_year(std::int64_t time_s) {
  const absl::CivilYear year(kEpoch + time_s);
  const auto calendar_of = [](absl::CivilYear each) {
    return std::pair(absl::GetWeekday(absl::CivilDay(each)), absl::CivilDay(each + 1) - absl::CivilDay(each));
  };
  absl::CivilYear model(kFirstModelYear);
  while (calendar_of(model) != calendar_of(year)) ++model;
  return time_s - (absl::CivilSecond(year) - absl::CivilSecond(model));
}

}  // namespace

Result<absl::TimeZone> find_zone(const std::string& name) {
  const std::optional<absl::TimeZone> zone =
      absl::EqualsIgnoreCase(name, "UTC") ? absl::UTCTimeZone() : find_system_zone(name);
  if (!zone) return bad_sql("{} is not the name of a time zone, such as 'America/New_York'", quoted_text(name));
  return *zone;
}

Transitions transitions_of(absl::TimeZone zone) {
  absl::Time time = absl::FromUnixSeconds(kBeforeAllS);
  Transitions transitions{item_of(kBeforeAllS, zone.At(time).offset)};
  for (absl::TimeZone::CivilTransition next; zone.NextTransition(time, &next) && next.to.year() < kEndYear;) {
    time = zone.At(next.to).trans;
    transitions.push_back(item_of(absl::ToUnixSeconds(time), zone.At(time).offset));
  }
  return transitions;
}

void ZoneConverter::look_up(std::int64_t time_us) {
  const auto start_s_of = [this](std::int64_t item) {
    return floor_divide(item, kOffsets) + (from_ == From::local ? offset_s_of(item) : 0);
  };
  const std::int64_t time_s = floor_divide(time_us, kSecondUs);
  const bool is_listed = time_s < kEndS;
  const auto next = std::ranges::upper_bound(transitions_, is_listed ? time_s : in_model_year(time_s), {}, start_s_of);
  const std::int64_t item = next != transitions_.begin() ? next[-1] : item_of(kBeforeAllS, 0);
  shift_us_ = offset_s_of(item) * (from_ == From::utc ? kSecondUs : -kSecondUs);
  start_us_ = Int128{is_listed ? start_s_of(item) : time_s} * kSecondUs;
  end_us_ = Int128{!is_listed ? time_s + 1 : next != transitions_.end() ? start_s_of(*next) : kEndS} * kSecondUs;
}

}  // namespace th::query
