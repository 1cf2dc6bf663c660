#include "cluster/membership/timekeeper.h"

#include <algorithm>

#include "base/limits.h"
#include "cluster/routing/drift.h"

namespace th::cluster {
namespace {

constexpr int kStepsAnExpiry = 10;  // So a step adds a tenth to the wait of a row that is due.
// A time is one or two sweeps old when it is committed. That much is made up for later, or it would be lost each step.
constexpr Duration kMostCredit = 5s;

}  // namespace

Timekeeper::Timekeeper(Context context) : context_(context) {
  context.catalog.on_change([this] { note_time(); });
}

void Timekeeper::note_time() {
  const std::int64_t time_us = context_.catalog->time_us;
  if (time_us == seen_us_) return;
  base_us_ = std::clamp(most_us(), time_us, time_us + kMostCredit.count());
  seen_us_ = time_us;
  seen_at_ = context_.env.loop.now();
}

std::int64_t Timekeeper::most_us() const {
  const Duration passed = context_.env.loop.now() - seen_at_;
  return base_us_ + (passed + most_drift(passed)).count();
}

std::optional<std::int64_t> Timekeeper::next(std::optional<std::int64_t> clocks_us) const {
  if (!clocks_us || seen_us_ == 0) return clocks_us;
  const Limits& limits = context_.env.limits;
  const Duration gap = std::max(limits.expire_rows_interval / kStepsAnExpiry, limits.sweep_interval);
  if (context_.env.loop.now() - seen_at_ < gap || *clocks_us <= seen_us_) return std::nullopt;
  return std::min(*clocks_us, most_us());
}

}  // namespace th::cluster
