#pragma once

#include <map>

#include "shard/protocol.h"

namespace th {

// Decides at the door, before any fan-out, whether a call can finish in time. Loop thread only.
//
// Hosts estimate the cost of the work that they have queued, and report how long each flow would wait. A wide call
// waits for the slowest host, so the longest report counts, less the time since it came. A failover stalls calls but
// queues no work, and so refuses none.
class Admission {
 public:
  explicit Admission(Env& env) : env_(env) {}

  void note_backlog(FlowId flow, Duration wait);
  Result<> admit(FlowId flow, Duration time_left, std::size_t running_calls);

 private:
  Env& env_;
  std::map<FlowId, Instant> busy_until_;
};

}  // namespace th
