#pragma once

#include "env/env.h"

namespace th::wal {

class SegmentFiles;

// Reads the whole log back once in each Limits::scrub_interval. Damage that is found only at the next start costs the
// node all its replicas. Loop thread only.
class Scrubber {
 public:
  Scrubber(Env& env, const SegmentFiles& files, Fn<void(std::uint64_t segment)> on_damage);

 private:
  void begin_pass();
  void check(std::uint64_t segment, std::uint64_t last);

  Env& env_;
  const SegmentFiles& files_;
  Fn<void(std::uint64_t)> on_damage_;
  Instant pass_began_;
  Timer timer_;
};

}  // namespace th::wal
