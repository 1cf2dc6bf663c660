#include "call/window.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace th {
namespace {

constexpr Duration kUsualCost = 1ms;
constexpr double kMostRoomForIdleCalls = 3;
constexpr int kCallsInASmallWindow = 20;
constexpr Duration kCalmIsRemembered = 30s;
constexpr double kShrunk = 0.75;

}  // namespace

void Window::advance(Instant now) {
  now_ = now;
  if (now >= recovered_until_) recovered_places_ = {};
  for (; !lapses_.empty() && lapses_.top().first <= now; lapses_.pop()) places_ -= lapses_.top().second;
  if (const auto spans = (now - peak_since_) / memory_; spans > 0) {
    last_peak_ = spans == 1 ? peak_ : std::max(peak_, last_peak_);  // An idle spell says nothing of the pace.
    peak_ = {};
    peak_since_ = now;
  }
}

void Window::note_calm() {
  peak_ = std::max(peak_, places_);
  calm_at_ = now_;
  has_recovered_ = false;
  calm_places_ = std::min(peak_, last_peak_);  // Either may have the first moments of a storm.
}

// Places last up to twice as long while a host's lag is excused.
bool Window::is_below_calm() const { return calm_at_ >= now_ - kCalmIsRemembered && places_ < 2 * calm_places_; }

// Places alone would bring it back only slowly where calls take half of the target without any queue, as on hundreds of
// hosts. journal/after-a-spell.md has figures.
bool Window::recover(Duration took) {
  if (has_recovered_ || !is_below_calm() || places_ >= scaled(calm_places_, kShrunk)) return false;
  TH_PROBE("window_recovered");
  has_recovered_ = true;
  recovered_places_ = calm_places_ - places_;
  recovered_until_ = now_ + std::max(took, target_);
  return true;
}

// The root is the places' own random spread. It is a larger part of a small window, and so keeps the shares of several
// doors from drifting apart. That of expensive calls would be more than they can wait.
// The last microsecond lets one call into an empty window.
Duration Window::size_for(Duration places) const {
  const auto spread = [places](Duration cost) { return scaled(cost, std::sqrt(places * 1.0 / cost)); };
  const Duration each = std::max(running_.cost / std::max<std::int64_t>(running_.calls, 1), kUsualCost);
  return places + spread(each < target_ / kCallsInASmallWindow ? each : kUsualCost) + 1us;
}

bool Window::fits_burst(const Load& load, double part) const {
  return static_cast<double>(load.calls) < part * kBurstCalls && load.cost < part * target_;
}

// Half of the next call must fit, if it is like those that run. One expensive call too many would be late.
bool Window::has_room() const {
  const Duration half_a_call = running_.cost / std::max<std::int64_t>(2 * running_.calls, 1);
  return running_.cost + half_a_call < size_for(places()) || fits_burst(running_, trust_);
}

Duration Window::starts_in(Duration time) const {
  return scaled(size(), time * 1.0 / std::clamp<Duration>(wait_, 1us, target_));
}

void Window::finish(const Claim& claim, Duration took, Duration work, Duration cost, Duration idle) {
  // The place of a call that was thought expensive would let in too many at their true cost.
  cost = std::min(cost, claim.cost);
  work = std::min(work + idle, took);
  // The further calls are from the target, the more of them there is room for, however long they are idle.
  const double room = std::clamp(claim.target * 1.0 / std::max(wait_, 1us), 1.0, kMostRoomForIdleCalls);
  const Duration when_full = claim.target + work + scaled(idle, room - 1);
  // Calls that start together end together, however long they took. With whole places the batch would never shrink.
  // Long calls are so few that one place more or less matters, so theirs are larger and last only as long as they took.
  const bool goes_by_time = took > when_full || 2 * work > target_;
  note_wait(claim, took - work);
  if (!goes_by_time) return end(claim, cost, when_full);
  end(claim, scaled(cost, when_full * 1.0 / took), std::min(took, when_full));
}

void Window::time_out(const Claim& claim, Duration took) {
  note_wait(claim, took);
  end(claim, {}, {});
}

void Window::give_back(const Claim& claim, Duration lasts) { end(claim, claim.cost, lasts); }

void Window::note_wait(const Claim& claim, Duration wait) {
  wait_ += scaled(wait - wait_, claim.cost * 1.0 / (places_ + claim.cost));
  if (2 * wait > claim.target) trust_ = std::max(trust_ - std::max(1 / kBurstCalls, claim.cost * 1.0 / target_), 0.0);
}

void Window::end(const Claim& claim, Duration place, Duration lasts) {
  TH_CHECK(running_.calls > 0);
  running_.add({1, claim.cost}, -1);
  lapses_.emplace(now_ + lasts, place);
  places_ += place;
}

}  // namespace th
