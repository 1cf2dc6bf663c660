#pragma once

#include "replica/replicas.h"

namespace th {

// Reads the result store's files back once in each Limits::scrub_interval, so that damage is repaired while the other
// replicas are still sound. Loop thread only.
class ResultScrubber {
 public:
  ResultScrubber(Env& env, Replicas& replicas);

 private:
  void begin_pass();
  void check_file_before(std::uint64_t number);
  // Finds the groups that damage has struck, so that no peer counts on them.
  void check(std::uint32_t ordinal, Bytes from);

  Env& env_;
  Replicas& replicas_;
  Timer timer_;
  Instant pass_began_;
};

}  // namespace th
