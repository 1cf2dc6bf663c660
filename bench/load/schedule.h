#pragma once

#include <optional>

#include "random.h"
#include "util.h"

namespace tallybench {

struct Phase {
  double rate = 0;  // arrivals a second
  int64_t length_us = 0;
};
using Schedule = std::vector<Phase>;

// Reads "2000:10s,12000:10s". A rate without a length lasts `default_seconds`.
Schedule parse_schedule(const std::string& text, double default_seconds);
int64_t length_us(const Schedule& schedule);

// Ends all Arrivals of this process at that time of their schedules. Safe from any thread.
void end_arrivals_at(int64_t time_us);
bool have_arrivals_ended(int64_t time_us);

// A Poisson process with `share` of a schedule's rate. Times count from the schedule's start, and the first phase
// begins `warmup_us` before that.
class Arrivals {
 public:
  Arrivals(Schedule schedule, double share, int64_t warmup_us, Random random);

  std::optional<int64_t> next();

 private:
  Schedule schedule_;
  double share_;
  Random random_;
  size_t phase_ = 0;
  double phase_start_us_ = 0;
  double time_us_;
};

}  // namespace tallybench
