#pragma once

#include <absl/time/time.h>

#include <span>

#include "query/run/term.h"

namespace th::query {

// The rules of a time zone as a plan carries them, so that hosts need no tzdata and all agree. Each item has the second
// from which an offset holds, and that offset. They end with the year 2128, and later years repeat the last 28.
using Transitions = std::vector<std::int64_t>;
using Zone = std::span<const std::int64_t>;  // Of those. None is UTC.

// From this machine's tzdata.
Result<absl::TimeZone> find_zone(const std::string& name);
Transitions transitions_of(absl::TimeZone zone);

// Converts times in one direction. Those near the last one take no search. Safe on any list.
class ZoneConverter {
 public:
  enum class From : std::uint8_t { utc, local };

  ZoneConverter(std::span<const std::int64_t> transitions, From from) : transitions_(transitions), from_(from) {}

  // A local time that is skipped has the offset from before, and one that is repeated has the later offset.
  Int128 operator()(std::int64_t time_us) {
    if (time_us < start_us_ || time_us >= end_us_) look_up(time_us);
    return Int128{time_us} + shift_us_;
  }

 private:
  void look_up(std::int64_t time_us);

  std::span<const std::int64_t> transitions_;
  From from_;
  Int128 start_us_ = 0;
  Int128 end_us_ = 0;
  std::int64_t shift_us_ = 0;
};

}  // namespace th::query
