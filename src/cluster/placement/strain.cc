#include "cluster/placement/strain.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace th::cluster {
namespace {

constexpr Duration kUsualLateness = 2ms;
// Times the wait that counts. A queue that is longer, and still growing, will be at a call's deadline in a second.
constexpr int kLongQueue = 2;
constexpr std::size_t kWindowsInASecond = 5;
constexpr double kLongStopped = 0.25;  // Of a window.
constexpr double kStarved = 0.15;      // Of all that are kept.
constexpr double kNearlyFull = 0.75;   // Of a window.
// So a partition that is too much for any host is passed on seldom.
constexpr Duration kPaceIsRemembered = 30s;

}  // namespace

bool Strain::add(const Look& look) {
  open_.span += look.span;
  open_.waited += std::max({look.late, look.queued, look.parked});
  open_.parked += look.parked > std::max(look.late, look.queued) ? look.parked : 0us;
  ++open_.looks;
  open_.late += look.late;
  open_.stopped += std::max(look.late - kUsualLateness, 0us);
  open_.calls += look.calls;
  open_.loop += look.loop;
  open_.weight_us += look.weight * static_cast<double>(look.span.count());
  leading_nothing_ = look.weight > 0 ? 0us : leading_nothing_ + look.span;
  if (open_.span < kWindow) return false;

  windows_.push_front(std::exchange(open_, {}));
  if (windows_.size() > kKeptWindows) windows_.pop_back();
  if (leading_nothing_ == 0us) {
    pace_ = std::max(last(1).pace(), last(kRecentWindows).pace());
  } else if (leading_nothing_ > kPaceIsRemembered) {
    pace_ = 0;
  }
  return true;
}

Strain::Window Strain::last(std::size_t count) const {
  Window sum;
  for (const Window& one : windows_ | std::views::take(count)) {
    sum.span += one.span;
    sum.waited += one.waited;
    sum.parked += one.parked;
    sum.looks += one.looks;
    sum.late += one.late;
    sum.stopped += one.stopped;
    sum.calls += one.calls;
    sum.loop += one.loop;
    sum.weight_us += one.weight_us;
  }
  return sum;
}

bool Strain::exceeds(Duration wait) const {
  if (windows_.size() < kWindowsInASecond) return false;
  const bool grows = windows_[0].wait() > std::max(kLongQueue * wait, windows_[1].wait()) &&
                     windows_[1].wait() > std::max(wait, windows_[2].wait());
  const auto is_long = [wait](const Window& one) { return one.wait() > wait; };
  return grows || is_often_stopped() || std::ranges::all_of(windows_ | std::views::take(kWindowsInASecond), is_long);
}

bool Strain::is_robbed() const {
  const Window kept = last(kKeptWindows);
  return kept.late > kept.looks * kUsualLateness / 2;
}

bool Strain::is_nearly_full(Duration wait) const {
  const auto is_tight = [wait](const Window& one) { return one.wait() > wait || one.calls > kNearlyFull * one.span; };
  return 2 * static_cast<std::size_t>(std::ranges::count_if(windows_, is_tight)) > kKeptWindows;
}

std::size_t Strain::stopped_windows() const {
  const auto is_stopped = [](const Window& one) { return one.stopped > kLongStopped * one.span; };
  return std::ranges::count_if(windows_ | std::views::take(kRecentWindows), is_stopped);
}

bool Strain::waits_for_the_disk() const {
  const Window recent = last(kRecentWindows);
  return 2 * recent.parked > recent.waited;
}

Duration Strain::lasting_disk_wait() const {
  const Window kept = last(kKeptWindows);
  return kept.parked / std::max<std::int64_t>(kept.looks, 1);
}

Duration Strain::wait_to_expect() const {
  const Window kept = last(kKeptWindows);
  if (kept.stopped <= kStarved * kept.span) return std::max(wait(), kept.wait());
  return std::ranges::max(windows_, {}, &Window::wait).wait();
}

double Strain::excess() const {
  const double growth = windows_.size() > 1 ? (windows_[0].wait() - windows_[1].wait()) * 1.0 / windows_[0].span : 0;
  return std::clamp(std::max(growth, 2 * stopped()), 0.0, 1.0);
}

double Strain::calls() const {
  const Window recent = last(kRecentWindows);
  return recent.calls * 1.0 / std::max(recent.span, 1us);
}

double Strain::stopped() const {
  const Window recent = last(kRecentWindows);
  return recent.stopped * 1.0 / std::max(recent.span, 1us);
}

}  // namespace th::cluster
