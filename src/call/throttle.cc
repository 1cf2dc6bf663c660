#include "call/throttle.h"

#include <algorithm>

namespace th {
namespace {

constexpr Duration kWindow = 100ms;
constexpr unsigned kRestlessWindows = 3;
// While calls come no faster than usual, the cause may be a failover, whose work ends by itself.
constexpr unsigned kRestlessWindowsAtUsualRate = 10;
constexpr Duration kLongestSpacing = 10ms;
constexpr Duration kBurst = 30ms;

}  // namespace

bool Throttle::admit(Instant now, Duration rested) {
  if (now - window_start_ >= kWindow) {
    adjust(now - window_start_, rested - rested_before_);
    window_start_ = now;
    rested_before_ = rested;
    admitted_ = 0;
  }
  if (now < next_call_) return false;
  next_call_ = std::max(next_call_, now - kBurst) + spacing_;
  ++admitted_;
  return true;
}

void Throttle::adjust(Duration span, Duration rested) {
  const Duration recent_spacing = span / std::max(admitted_, 1U);
  if (rested * 16 < span) {
    const bool surge = recent_spacing * 2 < usual_spacing_;
    const unsigned patience = surge ? kRestlessWindows : kRestlessWindowsAtUsualRate;
    if (++restless_windows_ < patience && spacing_ == Duration{}) return;
    spacing_ = std::min(std::max(spacing_, recent_spacing) * 5 / 4, kLongestSpacing);
    return;
  }
  restless_windows_ = 0;
  usual_spacing_ += (std::min(recent_spacing, kLongestSpacing) - usual_spacing_) / 8;
  if (rested * 8 < span) return;
  spacing_ = spacing_ * 2 < recent_spacing ? Duration{} : spacing_ * (rested * 3 < span ? 15 : 12) / 16;
}

}  // namespace th
