#pragma once

#include <map>

#include "call/early_retries.h"
#include "call/throttle.h"
#include "shard/protocol.h"

namespace th {

// Decides at the door, before any fan-out, whether a call can finish in time. Loop thread only.
//
// Hosts estimate the cost of the work that they have queued, and report how long each flow would wait. A wide call
// waits for the slowest host, so the longest report counts, less the time since it came. A real queue is reported again
// and again, so a report is forgotten after a moment: one that a pause has inflated must not shut an idle node. The
// queue after a failover drains by itself, so a backlog may be longer during its first second.
//
// A quick refusal invites a quick retry, and a loop of those would take the cores from the admitted calls. So while a
// flow turns new calls away, one that comes back early is kept waiting, and then refused unless that has ended.
class Admission {
 public:
  struct Applicant {
    FlowId flow;
    Duration time_left;
    std::size_t running_calls = 0;
    std::uint64_t identity = 0;  // The same for every retry of a call.
  };

  explicit Admission(Env& env) : env_(env) {}

  void note_backlog(FlowId flow, Duration wait);
  // For a retry that only waits for a running call.
  Result<> check_room(std::size_t running_calls) const;
  // How long to wait before admit(). Zero for all but early retries.
  Duration hold(const Applicant& call) const;
  Result<> admit(const Applicant& call);

 private:
  // The longest reports of this span of time and of the one before.
  struct Reports {
    Instant span_start;
    Instant busy_until;
    Instant earlier_busy_until;
  };
  struct Strain {
    Instant burst_until;  // A longer backlog is allowed until then.
    Instant lasts_until;  // After this, a backlog is a new burst.
    Instant refusing_until;
  };

  Reports& reports_of(FlowId flow);
  bool must_give_way(const Applicant& call) const;
  Result<> check_load(const Applicant& call);
  std::uint64_t allowed_percent(Strain& strain, bool strained);
  Result<> check_backlog(FlowId flow, Duration time_left);

  Env& env_;
  Throttle throttle_;
  EarlyRetries early_retries_;
  std::map<FlowId, Reports> reports_;
  std::map<FlowId, Strain> strains_;
};

}  // namespace th
