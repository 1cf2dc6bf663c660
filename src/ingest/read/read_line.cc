#include "ingest/read/read_line.h"

namespace th {

void ReadLine::enter(Duration longest_wait, Fn<void(bool)> then) {
  if (taken_ < places_) {
    ++taken_;
    return then(true);
  }
  if (waiting_.size() == kMostWaiting) return then(false);
  const auto waiter = waiting_.insert(waiting_.end(), {std::move(then)});
  waiter->timer = loop_.start_timer(longest_wait, [this, waiter] {
    Fn<void(bool)> refuse = std::move(waiter->then);
    waiting_.erase(waiter);
    refuse(false);
  });
}

void ReadLine::leave() {
  if (waiting_.empty()) {
    --taken_;
    return;
  }
  loop_.cancel_timer(waiting_.front().timer);
  loop_.post([then = std::move(waiting_.front().then)]() mutable { then(true); });
  waiting_.pop_front();
}

}  // namespace th
