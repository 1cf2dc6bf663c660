#pragma once

#include "replica/replicas.h"

namespace th {

// Proposes AgeResults to the result groups that this node leads. Loop thread only.
class ResultClock {
 public:
  ResultClock(Env& env, Replicas& replicas);
};

}  // namespace th
