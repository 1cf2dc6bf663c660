#include "ingest/read/read_line.h"

namespace th {

void ReadLine::enter(Duration longest_wait, Fn<void(bool)> then, GivenUp given_up) {
  if (taken_ < places_) {
    ++taken_;
    return then(true);
  }
  if (waiting_.size() == kMostWaiting) return then(false);
  const auto waiter = waiting_.insert(waiting_.end(), {std::move(then), std::move(given_up)});
  waiter->timer = loop_.start_timer(longest_wait, [this, waiter] {
    Fn<void(bool)> refuse = std::move(waiter->then);
    waiting_.erase(waiter);
    refuse(false);
  });
}

void ReadLine::leave() {
  bool forfeited = false;
  while (!waiting_.empty() && waiting_.front().given_up && *waiting_.front().given_up) {
    take_out(waiting_.begin())(false);
    forfeited = true;
  }
  if (waiting_.empty()) {
    --taken_;
    return;
  }
  loop_.post([then = take_out(forfeited ? std::prev(waiting_.end()) : waiting_.begin())]() mutable { then(true); });
}

Fn<void(bool)> ReadLine::take_out(std::list<Waiter>::iterator waiter) {
  loop_.cancel_timer(waiter->timer);
  Fn<void(bool)> then = std::move(waiter->then);
  waiting_.erase(waiter);
  return then;
}

}  // namespace th
