#pragma once

#include "env/env.h"

namespace th {

// Finishes erasures in the background, and rests so that this takes at most a fifth of the time. Loop thread only.
class ResultEraser {
 public:
  explicit ResultEraser(Env& env);

 private:
  void run();

  Env& env_;
  Timer timer_;
};

}  // namespace th
