// The windows of the history mix.
#pragma once

#include <span>

#include "random.h"
#include "util.h"

namespace tallybench {

// The times [from_us, to_us).
struct Window {
  int64_t from_us = 0;
  int64_t to_us = 0;

  int64_t length_us() const { return to_us - from_us; }
};

// "The last" so much time: an hour, and 1, 7, 30, 90 and 365 days.
constexpr std::array kLastLengthsUs = {kHourUs, kDayUs, 7 * kDayUs, 30 * kDayUs, 90 * kDayUs, 365 * kDayUs};

// In each function, `history` runs from the ledger's first row to the present.

// Ends at the present, give or take the time that one body of rows moves it, so that no two calls ask the same.
Window sliding_window(Random& random, Window history, int64_t length_us);
// Starts at any microsecond. A window that fills the history may start up to a day before it.
Window window_anywhere(Random& random, Window history, int64_t length_us);
// One of the ascending `lengths_us` that are at most `longest_us`, or else the first.
int64_t draw_length(Random& random, std::span<const int64_t> lengths_us, int64_t longest_us);

enum class Periods : uint8_t { kAny, kDays, kMonths };
// A whole day, week from Monday or month in a zone that is `zone_us` ahead of UTC, the nth latest with weight 1/n.
// If the history holds none, it is yesterday or the last month.
Window calendar_window(Random& random, Window history, Periods allowed, int64_t zone_us);
// So many of the offsets from UTC that countries use.
std::vector<int64_t> draw_zones_us(Random random, size_t count);
// A zone for each minute of the wall clock. It takes all 96 quarters of an hour before one returns.
int64_t moving_zone_us(int64_t wall_us);

}  // namespace tallybench
