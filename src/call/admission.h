#pragma once

#include <map>

#include "call/throttle.h"
#include "shard/protocol.h"

namespace th {

// Decides at the door, before any fan-out, whether a call can finish in time. Loop thread only.
//
// Hosts estimate the cost of the work that they have queued, and report how long each flow would wait. A wide call
// waits for the slowest host, so the longest report counts, less the time since it came. A failover stalls calls but
// queues no work, and so refuses none. A real queue is reported again and again, so a report is forgotten after a
// moment: one that a pause has inflated must not shut an idle node.
class Admission {
 public:
  explicit Admission(Env& env) : env_(env) {}

  void note_backlog(FlowId flow, Duration wait);
  // For a retry that only waits for a running call.
  Result<> check_room(std::size_t running_calls) const;
  Result<> admit(FlowId flow, Duration time_left, std::size_t running_calls);

 private:
  // The longest reports of this span of time and of the one before.
  struct Reports {
    Instant span_start;
    Instant busy_until;
    Instant earlier_busy_until;
  };

  Reports& reports_of(FlowId flow);

  Result<> check_backlog(FlowId flow, Duration time_left);

  Env& env_;
  Throttle throttle_;
  std::map<FlowId, Reports> reports_;
};

}  // namespace th
