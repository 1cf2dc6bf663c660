#pragma once

#include <map>

#include "env/env.h"
#include "replica/replicas.h"

namespace th {

// Proposes AgeWrites to the partitions that this node leads and that remember a write or are held by a backup. It
// counts only time that passed, on the monotonic clock, within one term of its own leadership, so no span is counted
// twice. Loop thread only.
class WriteAger {
 public:
  // Every partition group of `replicas` has a Partition as its machine.
  WriteAger(Env& env, Replicas& replicas);

 private:
  void tick();

  Env& env_;
  Replicas& replicas_;
  Timer timer_;
  Instant last_tick_;
  std::map<GroupId, Term> led_;  // At the last tick.
};

}  // namespace th
