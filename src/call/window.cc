#include "call/window.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace th {

Duration Window::time_to_end(std::size_t calls) const {
  return std::chrono::duration_cast<Duration>(time_when_full() * (static_cast<double>(calls) / size_));
}

void Window::end(const Pass& pass, Instant now, Ending ending) {
  TH_CHECK(running_ > 0);
  --running_;
  if (ending.kind == Ending::Kind::untelling) return;
  // A call that started with little time left shows only that it needed more. It counts as over twice the usual.
  const Duration least = ending.kind == Ending::Kind::timed_out ? 2 * time_when_full() : 0us;
  const Duration took = std::max(now - pass.at, least + 1us);
  const Duration own = std::min(ending.work, took);
  const auto among = static_cast<double>(pass.among);
  // Flows that share a queue see the same wait. The root favours the small ones, so that their windows even out.
  const double fitting = among * ((aim_ + own) * 1.0 / took) + std::sqrt(among) / 2;
  const bool slow_again = took - own > bearable_ && slow_since_ && pass.at >= *slow_since_;
  // A slow call among few says little about a large window, which it can only halve.
  round_.push_back({std::max(fitting, slow_again ? size_ / 2 - among : size_), took, own, slow_again});
  // Half of the running calls make a round, so that a burst grows the window before all of its first calls have ended.
  if (2 * round_.size() >= pass.among) end_round(now);
}

// Medians keep a few dear calls, and a few that wait for one hot host, from closing the window on the rest.
void Window::end_round(Instant now) {
  const auto median = [this](auto of) {
    const auto middle = round_.begin() + std::ssize(round_) / 2;
    std::ranges::nth_element(round_, middle, {}, of);
    return std::invoke(of, *middle);
  };
  size_ = median(&Sample::size);
  took_ = median(&Sample::took);
  work_ = median(&Sample::work);
  confirmed_slow_ = median(&Sample::slow_again);
  if (took_ - work_ <= bearable_) {
    slow_since_.reset();
  } else if (!slow_since_) {
    slow_since_ = now;
  }
  round_.clear();
}

}  // namespace th
