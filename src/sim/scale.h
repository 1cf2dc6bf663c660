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

// What it costs when a third of the hosts fail at once. Times count from the fault.
struct ZoneLoss {
  Duration until_led{};  // Until every group has a leader that has applied an entry of its own.
  Duration slowest_call{};
  unsigned failed_calls = 0;
  // The most that one host sent in the second before, and in the second after.
  double messages_before = 0;
  double messages_after = 0;
};

// Strikes a zone of a cluster with six gateways, on a network like that of small virtual machines, under wide calls.
Result<ZoneLoss> measure_zone_loss(std::uint32_t hosts, bool power_loss);

}  // namespace th::sim
