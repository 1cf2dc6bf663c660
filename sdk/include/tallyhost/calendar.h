#pragma once

// Calendar days, weeks and months in a named time zone.

#include <algorithm>
#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "tallyhost/map.h"
#include "tallyhost/rfc3339.h"
#include "tallyhost/tally.h"

namespace tallyhost {

// A week begins on Monday.
enum class CalendarUnit : std::uint8_t { day, week, month, quarter, year };

// "UTC", or a zone of the IANA database such as "America/New_York", by the rules that the coordinator's machine has.
// Only handlers and reducers can use one, so what hosts have added up never depends on those rules.
class NamedZone {
 public:
  // An unknown name ends the call.
  explicit NamedZone(std::string name) : name_(std::move(name)) { offset({}); }

  static bool exists(std::string_view name) { return offset_s(name, {}) != abi::kNoZone; }

  // How far its clocks are then ahead of UTC.
  std::chrono::seconds offset(Time time) const {
    const std::int32_t ahead_s = offset_s(name_, time);
    if (ahead_s == abi::kNoZone) fail("there is no time zone named " + name_);
    return std::chrono::seconds(ahead_s);
  }

  // The local date on which the period that holds this time begins.
  std::chrono::sys_days first_day(CalendarUnit unit, Time time) const {
    using namespace std::chrono;
    const sys_days today = floor<days>(time + offset(time));
    if (unit == CalendarUnit::day) return today;
    if (unit == CalendarUnit::week) return today - (weekday(today) - Monday);
    const year_month_day date(today);
    const unsigned length = unit == CalendarUnit::month ? 1 : unit == CalendarUnit::quarter ? 3 : 12;
    return date.year() / month((static_cast<unsigned>(date.month()) - 1) / length * length + 1) / 1;
  }

  // The first time on or after that local date. Clocks may skip midnight, or show it twice.
  Time start_of(std::chrono::sys_days date) const {
    using namespace std::chrono;
    sys_seconds before = date - days(1);
    sys_seconds after = date + days(1);
    if (const sys_seconds guess = date - offset(before); offset(guess) == offset(before)) return guess;
    while (after - before > seconds(1)) {
      const sys_seconds middle = before + (after - before) / 2;
      (middle + offset(middle) < date ? before : after) = middle;
    }
    return after;
  }

 private:
  static std::int32_t offset_s(std::string_view name, Time time) {
    const std::int64_t time_s = std::chrono::floor<std::chrono::seconds>(time).time_since_epoch().count();
    return name == "UTC" ? 0 : host::zone_offset(name.data(), static_cast<std::uint32_t>(name.size()), &time_s);
  }

  std::string name_;
};

namespace detail {

inline abi::Wide merged(abi::Merge merge, abi::Wide a, abi::Wide b) {
  if (merge != abi::Merge::sum) return merge == abi::Merge::min ? std::min(a, b) : std::max(a, b);
  a.add(b);
  return a;
}

// Fills a new value with the merge of others, as the runtime would.
template <class Value>
void merge_values(const std::vector<const Value*>& parts, Value& whole) {
  each_measure<Value>([&](auto pick) {
    auto& measure = pick(whole);
    constexpr abi::ColumnHeader kColumn = std::remove_cvref_t<decltype(measure)>::kColumn;
    if constexpr (kColumn.sparse) {
      Map<std::int32_t, std::optional<abi::Wide>> entries;
      for (const Value* part : parts) {
        pick(*part).entries([&](std::int32_t index, abi::Wide cell) {
          std::optional<abi::Wide>& entry = entries[index];
          entry = entry ? merged(kColumn.merge, *entry, cell) : cell;
        });
      }
      std::vector<std::int32_t> indexes = entries.keys();
      std::ranges::sort(indexes);
      for (const std::int32_t index : indexes) measure.set_entry(index, *entries[index]);
    } else {
      for (const Value* part : parts) measure.set_cell(merged(kColumn.merge, measure.cell(), pick(*part).cell()));
    }
  });
}

}  // namespace detail

// Measures by time, which reduce() can read by the calendar of any zone. Hosts add up quarters of an hour, so all zones
// and units share their work.
template <class Value>
class CalendarTally : public Tally<Time, Value> {
  using Quarters = std::chrono::duration<std::int64_t, std::ratio<900>>;

 public:
  [[gnu::always_inline]] Value& operator[](Time time) {
    return Tally<Time, Value>::operator[](std::chrono::floor<Quarters>(time));
  }

  // The periods that have rows, in order, each under the local date of its first day, such as "2026-03-01".
  Map<std::string, Value> by(CalendarUnit unit, const NamedZone& zone) const {
    Map<Time, std::vector<const Value*>> periods;
    for (const auto& [start, value] : *this) {
      const std::chrono::sys_days first = zone.first_day(unit, start);
      if (first != zone.first_day(unit, start + Quarters(1) - Time::duration(1))) {
        fail("the zone's day did not begin on a quarter of an hour near " + format_time(start));
      }
      periods[first].push_back(&value);
    }
    Map<std::string, Value> totals;
    for (const auto& [first, parts] : periods) {
      const std::string midnight = format_time(first);
      detail::merge_values(parts, totals[midnight.substr(0, midnight.find('T'))]);
    }
    return totals;
  }

 private:
  using Tally<Time, Value>::add;  // It would not round the times.
};

}  // namespace tallyhost
