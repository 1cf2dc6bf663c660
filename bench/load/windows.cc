#include "windows.h"

namespace tallybench {
namespace {

namespace chrono = std::chrono;

constexpr int64_t kBodySpanUs = 79 * kMillisecondUs;  // 100 of the 4.56 M rows of an hour

enum class Period : uint8_t { kDay, kWeek, kMonth };

// The start of the period that lies `back` periods before the one that holds `time_us`.
int64_t period_start(Period period, int64_t time_us, int back) {
  chrono::sys_days day{chrono::days(time_us / kDayUs)};
  if (period == Period::kDay) day -= chrono::days(back);
  if (period == Period::kWeek) day -= (chrono::weekday(day) - chrono::Monday) + chrono::weeks(back);
  if (period == Period::kMonth) {
    const chrono::year_month_day date(day);
    day = (date.year() / date.month() - chrono::months(back)) / 1;
  }
  return day.time_since_epoch().count() * kDayUs;
}

}  // namespace

Window sliding_window(Random& random, Window history, int64_t length_us) {
  const int64_t to_us = history.to_us - random.between(0, kBodySpanUs);
  return {to_us - length_us, to_us};
}

Window window_anywhere(Random& random, Window history, int64_t length_us) {
  const int64_t room_us = history.length_us() - length_us;
  const int64_t to_us =
      history.to_us - random.between(0, length_us > kDayUs ? std::max(room_us, kDayUs) : std::max<int64_t>(room_us, 1));
  return {to_us - length_us, to_us};
}

int64_t draw_length(Random& random, std::span<const int64_t> lengths_us, int64_t longest_us) {
  const int64_t fitting = std::ranges::upper_bound(lengths_us, longest_us) - lengths_us.begin();
  return lengths_us[random.between(0, std::max<int64_t>(1, fitting))];
}

Window calendar_window(Random& random, Window history, Periods allowed, int64_t zone_us) {
  history = {history.from_us + zone_us, history.to_us + zone_us};
  const auto is_held = [&](Period period, int nth) {
    return period_start(period, history.to_us, nth) >= history.from_us;
  };
  std::vector periods = {allowed == Periods::kMonths ? Period::kMonth : Period::kDay};
  for (const Period longer : {Period::kWeek, Period::kMonth}) {
    if (allowed == Periods::kAny && is_held(longer, 1)) periods.push_back(longer);
  }
  const Period period = periods[random.between(0, std::ssize(periods))];
  // Each candidate takes the place of the choice so far with its share of the weight so far.
  int chosen = 1;
  double weight = 1;
  for (int nth = 2; is_held(period, nth); ++nth) {
    weight += 1.0 / nth;
    if (unit(random.next()) * weight * nth < 1) chosen = nth;
  }
  return {period_start(period, history.to_us, chosen) - zone_us,
          period_start(period, history.to_us, chosen - 1) - zone_us};
}

std::vector<int64_t> draw_zones_us(Random random, size_t count) {
  std::vector<int64_t> minutes = {-600, -540, -480, -420, -360, -300, -240, -210, -180, 0,   60,  120, 180,
                                  210,  240,  300,  330,  345,  360,  420,  480,  540,  570, 600, 660, 720};
  std::vector<int64_t> zones_us;
  while (zones_us.size() < count) {
    const auto chosen = minutes.begin() + random.between(0, std::ssize(minutes));
    zones_us.push_back(*chosen * kMinuteUs);
    minutes.erase(chosen);
  }
  return zones_us;
}

int64_t moving_zone_us(int64_t wall_us) {
  constexpr int64_t kQuarterUs = 15 * kMinuteUs;
  constexpr int64_t kZones = kDayUs / kQuarterUs;
  constexpr int64_t kStride = 37;  // has no factor in common with kZones
  return ((wall_us / kMinuteUs * kStride % kZones) - (kZones / 2)) * kQuarterUs;
}

}  // namespace tallybench
