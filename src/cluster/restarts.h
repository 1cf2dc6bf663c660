#pragma once

#include "env/env.h"

namespace th::cluster {

// Notices that this node is in a crash loop. Each of its short runs answers a sweep, so it is never silent for long
// enough to be replaced, though it may never catch up. The starts are counted in boot memory. Loop thread only.
class Restarts {
 public:
  explicit Restarts(Env& env);

  // Whether the node has been restarting for `replace_absent_after`, and no run has lasted a fifth of that.
  bool looping() const;

 private:
  struct Streak {
    std::int64_t since_us = 0;  // On the wall clock.
    std::uint32_t starts = 0;
  };

  void keep(Streak streak);

  Env& env_;
  Streak streak_;
  Timer timer_;
};

}  // namespace th::cluster
