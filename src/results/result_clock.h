#pragma once

#include <map>

#include "replica/replicas.h"
#include "results/commands.h"

namespace th {

// Proposes AgeResults to the result groups that this node leads. Loop thread only.
//
// An interval runs on the monotonic clock, from when the last AgeResults was applied to when the next is proposed,
// within one term. So no two intervals overlap, on this node or across leaders, and none begins before the results
// that it ages were published. Time without a leader is not counted.
class ResultClock {
 public:
  // Gives the oldest call of the group that this node still runs.
  using OldestRunning = Fn<std::optional<CallId>(GroupId)>;

  ResultClock(Env& env, Replicas& replicas, OldestRunning oldest_running);

 private:
  struct Interval {
    Term term;
    std::optional<Instant> start;
    bool proposing = false;
  };

  void schedule();
  void age(GroupId group);

  Env& env_;
  Replicas& replicas_;
  OldestRunning oldest_running_;
  Timer timer_;
  std::map<GroupId, Interval> intervals_;
};

}  // namespace th
