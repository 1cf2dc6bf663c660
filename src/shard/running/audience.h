#pragma once

#include <mutex>

#include "shard/run/order_run.h"

namespace th::running {

// The orders that want one first scan. The scan may take longer than any of them can wait, so it outlasts them: it runs
// while one waits and a moment longer, and then rests with what it has read until a retry comes. Safe from any thread.
class Audience {
 public:
  enum class Wish : std::uint8_t { go_on, rest, give_up };

  Audience(const OrderRun::Setup& first, Instant now);

  void add(const OrderRun::Setup& setup, Instant now);
  // To be asked between the scan's turns, and every so often while it rests.
  Wish wish(Instant now);

 private:
  struct Listener {
    Instant deadline;
    std::shared_ptr<const std::atomic<bool>> withdrawn;  // May be null.
  };

  const Instant first_deadline_;

  std::mutex mutex_;  // Guards the rest.
  std::vector<Listener> listeners_;
  Instant wanted_at_;
  Instant asked_at_;
  Duration ran_{};
  bool rests_ = false;
};

}  // namespace th::running
