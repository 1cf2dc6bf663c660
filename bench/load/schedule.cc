#include "schedule.h"

#include <atomic>
#include <regex>
#include <sstream>

namespace tallybench {
namespace {

std::atomic<int64_t> early_end_us = INT64_MAX;

}  // namespace

void end_arrivals_at(int64_t time_us) { early_end_us = time_us; }

bool have_arrivals_ended(int64_t time_us) { return time_us >= early_end_us; }

Schedule parse_schedule(const std::string& text, double default_seconds) {
  const std::regex pattern(R"((\d{1,7}(?:\.\d+)?)(?::(\d{1,5}(?:\.\d+)?)s)?)");
  Schedule schedule;
  std::istringstream stream(text);
  for (std::string item; std::getline(stream, item, ',');) {
    std::smatch parts;
    if (!std::regex_match(item, parts, pattern)) throw std::runtime_error("expected RATE or RATE:10s, not " + item);
    const double length_s = parts[2].matched ? std::stod(parts[2]) : default_seconds;
    schedule.push_back({std::stod(parts[1]), std::llround(length_s * kSecondUs)});
  }
  if (length_us(schedule) == 0) throw std::runtime_error("the rate schedule is empty");
  return schedule;
}

int64_t length_us(const Schedule& schedule) {
  int64_t total = 0;
  for (const Phase& phase : schedule) total += phase.length_us;
  return total;
}

Arrivals::Arrivals(Schedule schedule, double share, int64_t warmup_us, Random random)
    : schedule_(std::move(schedule)), share_(share), random_(random), time_us_(static_cast<double>(-warmup_us)) {}

std::optional<int64_t> Arrivals::next() {
  for (; phase_ < schedule_.size(); ++phase_) {
    const Phase& phase = schedule_[phase_];
    const double end_us = phase_start_us_ + static_cast<double>(phase.length_us);
    if (phase.rate > 0) {
      time_us_ += random_.exponential() * kSecondUs / (phase.rate * share_);
      if (time_us_ < std::min(end_us, static_cast<double>(early_end_us))) return static_cast<int64_t>(time_us_);
    }
    time_us_ = phase_start_us_ = end_us;  // the process has no memory, so it can start afresh
  }
  return std::nullopt;
}

}  // namespace tallybench
