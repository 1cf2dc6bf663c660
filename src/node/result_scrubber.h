#pragma once

#include "cluster/cluster.h"

namespace th {

// Reads the result store's files back once in each Limits::scrub_interval, so that damage is repaired while the other
// replicas are still sound. It waits while some group has no sound replica elsewhere, as a find would then only stop
// that group. Loop thread only.
class ResultScrubber {
 public:
  ResultScrubber(Env& env, Cluster& cluster);

 private:
  void begin_pass();
  void check_file_before(std::uint64_t number);

  Env& env_;
  Cluster& cluster_;
  Timer timer_;
  Instant pass_began_;
};

}  // namespace th
