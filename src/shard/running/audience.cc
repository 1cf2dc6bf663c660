#include "shard/running/audience.h"

namespace th::running {
namespace {

// A prompt retry finds it still running.
constexpr Duration kGrace = 500ms;
// It holds memory and versions meanwhile, and the orders that waited for it stay open.
constexpr Duration kLongestRest = 10s;
constexpr Duration kLongestRun = 10s;

}  // namespace

Audience::Audience(const OrderRun::Setup& first, Instant now) : first_deadline_(first.deadline), asked_at_(now) {
  add(first, now);
}

void Audience::add(const OrderRun::Setup& setup, Instant now) {
  const std::lock_guard lock(mutex_);
  listeners_.push_back({setup.deadline, setup.withdrawn});
  wanted_at_ = now;
}

Audience::Wish Audience::wish(Instant now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(listeners_,
                [now](const Listener& one) { return now >= one.deadline || (one.withdrawn && *one.withdrawn); });
  if (!listeners_.empty()) wanted_at_ = now;
  if (!rests_) ran_ += now - asked_at_;
  asked_at_ = now;
  rests_ = now >= wanted_at_ + kGrace;
  if (now >= wanted_at_ + kLongestRest || (ran_ >= kLongestRun && now >= first_deadline_)) return Wish::give_up;
  return rests_ ? Wish::rest : Wish::go_on;
}

}  // namespace th::running
