#pragma once

#include "base/result.h"

namespace th::sim {

struct PerNode {
  double mean = 0;
  double most = 0;
};

// What nodes send while no client does anything.
struct IdleCost {
  PerNode messages_per_s;
  PerNode bytes_per_s;
  PerNode connections;  // The (peer, lane) pairs that a node sent to meanwhile.
};

// Forms a cluster with four partitions a node, checks one call over all of them, and watches it idle.
Result<IdleCost> measure_idle(std::uint32_t nodes);

}  // namespace th::sim
