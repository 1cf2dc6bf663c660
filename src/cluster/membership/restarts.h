#pragma once

#include "env/env.h"

namespace th::cluster {

// Notices that this node is in a crash loop. Each of its short runs answers a sweep, so it is never silent for long
// enough to be replaced, though it may never catch up. The starts are counted in boot memory. Loop thread only.
class Restarts {
 public:
  explicit Restarts(Env& env);

  // Whether the node's runs and pauses add up to `replace_absent_after`, and no run has lasted a fifth of that.
  bool looping() const;
  // The pause after a stop on request does not count.
  void note_stop();
  // Whether the last run ended on request.
  bool was_stopped() const { return was_stopped_; }

 private:
  struct Streak {
    std::uint32_t starts = 0;
    std::int64_t spent_us = 0;       // The seconds that its runs have begun, and the pauses between them.
    std::int64_t until_wall_us = 0;  // When the last of those seconds ends.
    bool was_stopped = false;
  };

  void count_tick();

  Env& env_;
  Streak streak_;
  const bool was_stopped_ = streak_.was_stopped;
  Timer tick_;
  Timer steady_;
};

}  // namespace th::cluster
