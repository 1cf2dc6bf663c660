#include "ingest/bulk_pace.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/limits.h"

namespace th {
namespace {

// For a mebibyte. The first is about what a gateway's core takes to read it. The last is a load's floor in a storm.
constexpr Duration kLeastPause = 10ms;
constexpr Duration kLongestPause = 200ms;
constexpr Duration kLongestPauseForABody = 1s;
constexpr Duration kSpellEndsAfter = 100ms;  // Calls come back in waves.
constexpr double kSlowing = 1.5;
constexpr Duration kHalfLife = 3s;

Duration scaled(Duration time, double factor) { return std::chrono::duration_cast<Duration>(factor * time); }

}  // namespace

bool BulkPace::calls_wait(Instant now) const { return waited_at_ > now - kSpellEndsAfter; }

Duration BulkPace::usual_pause(Instant now) const {
  return scaled(pause_, std::exp2((slowed_at_ - now) * 1.0 / kHalfLife));
}

void BulkPace::note_wait(Duration wait, Instant now) {
  if (wait < long_wait_) return;
  if (!calls_wait(now)) spell_has_slowed_ = false;
  // One body alone may cause a short spell, which no pause would spare.
  if (wait > 2 * long_wait_ && started_at_ > now - kHalfLife && !std::exchange(spell_has_slowed_, true)) {
    pause_ = std::clamp(scaled(usual_pause(now), kSlowing), kLeastPause, kLongestPause);
    slowed_at_ = now;
  }
  waited_at_ = now;
}

bool BulkPace::may_start(Instant now) const {
  const Duration pause = calls_wait(now) ? kLongestPause : usual_pause(now);
  return started_at_ <= now - std::min(scaled(pause, static_cast<double>(size_bytes_) / 1_MiB), kLongestPauseForABody);
}

void BulkPace::start(std::size_t size_bytes, Instant now) {
  started_at_ = now;
  size_bytes_ = size_bytes;
}

}  // namespace th
