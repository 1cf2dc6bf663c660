#include "call/window.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace th {
namespace {

// Of the target. A modest flow in the same queue then gains a third of its places with each round trip.
constexpr double kGivingWay = 0.75;

}  // namespace

void Window::advance(Instant now) {
  now_ = now;
  for (; !lapses_.empty() && lapses_.top().first <= now; lapses_.pop()) places_ -= lapses_.top().second;
  if (lapses_.empty()) places_ = 0;  // Without the errors of rounding.
  if (const auto spans = (now - peak_since_) / memory_; spans > 0) {
    last_peak_ = spans == 1 ? peak_ : std::max(peak_, last_peak_);  // An idle spell says nothing of the pace.
    peak_ = 0;
    peak_since_ = now;
  }
}

void Window::trust() {
  peak_ = std::max(peak_, places_);
  if (running_ == 0 || is_quick()) least_size_ = kBurst;
}

bool Window::has_recovered(Instant held_back_at) const {
  return is_quick() && held_back_at < now_ - target_ / 2 - work_;
}

void Window::trust_warily() {
  const auto calls = static_cast<std::size_t>(target_ / std::max<Duration>(work_, 1us));
  least_size_ = std::clamp(calls, least_size_, kBurst);
}

// The root is the places' own random spread. It also favours the small among flows that share a queue.
double Window::size(double places) const {
  return std::max(places + std::sqrt(places) + 1, static_cast<double>(least_size_));
}

// Nearer to no wait than to the target.
bool Window::is_quick() const { return 2 * (took_ - work_) < target_; }

// Fewer places than before mean a stall. Calls end all the faster after it, whatever those that it held up took.
Duration Window::unless_stalled(Duration time) const {
  return std::chrono::duration_cast<Duration>(size(places_) / size(most_places()) * time);
}

Duration Window::time_to_end(std::size_t calls) const {
  const double turns = static_cast<double>(calls) / size(most_places());
  return std::chrono::duration_cast<Duration>(turns * time_when_full());
}

void Window::add_place(Duration lasts, double share) {
  lapses_.emplace(now_ + lasts, share);
  places_ += share;
}

void Window::end(Duration took, Ending ending, Manner manner) {
  TH_CHECK(running_ > 0);
  --running_;
  if (ending.kind == Ending::Kind::finished) {
    const Duration work = std::min(ending.work, took);
    const Duration aim =
        manner == Manner::giving_way ? std::chrono::duration_cast<Duration>(kGivingWay * target_) : target_;
    // Calls that start together end together, however long they took. With whole places the batch would never shrink.
    add_place(aim + work, took > target_ + work ? (target_ + work) * 1.0 / took : 1);
    took_ += (took - took_) / std::ssize(lapses_);
    work_ += (work - work_) / std::ssize(lapses_);
    finished_at_ = now_;
    if (4 * (took - work) < target_) {
      straggler_credit_ =
          std::min(straggler_credit_ + kStragglersForQuickCall, kStragglersForQuickCall * size(places_));
      if (ending.passed_every_queue) overtaken_before_ = std::max(overtaken_before_, now_ - took);
    }
  } else if (ending.kind == Ending::Kind::untelling || (is_quick() && finished_at_ > now_ - took)) {
    // It gives back the room that it took. One that timed out while others were quick has met trouble of its own.
    add_place(took, 1);
  } else {
    took_ = std::max(took_, time_when_full());
  }
  if (least_size_ > 0 && !is_quick()) --least_size_;
}

bool Window::set_aside(Instant started) {
  if (started >= overtaken_before_ || now_ - started < target_ / 2 + work_ || straggler_credit_ < 1) return false;
  --straggler_credit_;
  --running_;
  add_place(time_when_full(), 1);
  return true;
}

}  // namespace th
