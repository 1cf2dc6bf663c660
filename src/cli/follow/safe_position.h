#pragma once

#include <deque>
#include <future>

#include "cli/follow/follower.h"

namespace th::follow {

// How much of its log a database may forget. That is all that the cluster has saved, unless it keeps an archive. Then
// it is what the archive has, since a cluster that is restored from there reads the rest again. One thread.
class SafePosition {
 public:
  explicit SafePosition(Client client) : client_(std::move(client)) {}

  // The feed's record has this position by now. It never waits, and gives the safe position when that has moved.
  std::optional<std::uint64_t> note_saved(std::uint64_t position);
  // For a new slot, whose log starts after all that has been noted.
  void forget() { waiting_.clear(); }

 private:
  struct Saved {
    Clock::time_point by;
    std::uint64_t position = 0;
  };

  // All that was acknowledged before this time is safe.
  Clock::time_point ask(Clock::time_point now);

  Client client_;
  std::deque<Saved> waiting_;
  Clock::time_point asked_;
  std::future<Clock::time_point> answer_;
};

}  // namespace th::follow
