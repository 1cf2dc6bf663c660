#pragma once

#include <array>
#include <map>

#include "call/early_retries.h"
#include "call/unrest.h"
#include "shard/protocol.h"

namespace prometheus {
class Counter;
}

namespace th {

// Decides at the door, before any fan-out, whether a call can finish in time. Loop thread only.
//
// Hosts estimate the cost of the work that they have queued, and report how long each flow would wait. A wide call
// waits for the slowest host, so the longest report counts, less the time since it came. A real queue is reported again
// and again, so a report is forgotten after a moment: one that a pause has inflated must not shut an idle node.
//
// How long a wait is too long depends on where it comes from:
// - At the usual rate of calls, as after a failover, it drains by itself. A call may wait for all the time that recent
//   calls of its flow did not need for other things.
// - In a surge it grows while reports travel, so the limit is lower.
//
// While the flow is refusing calls, each draws a lower limit. With one limit for all, the flow would take every call
// and then none.
//
// The queue may also be the coordinator's own loop, which no host reports. While that has no rest, a flow may have as
// many calls running as it ends in a part of the deadline.
class Admission {
 public:
  struct Applicant {
    FlowId flow;
    Duration time_left;
    std::size_t running_calls = 0;
    std::uint64_t identity = 0;  // The same for every retry of a call.
  };
  // What was known when a call was admitted.
  struct Pass {
    FlowId flow;
    Instant at;
    Duration time_left;
    Duration wait;
  };

  explicit Admission(Env& env);

  void note_backlog(const Backlog& backlog);
  // This node has begun to lead another result group, so more calls here are no sign of more calls on the hosts.
  void note_new_group();
  // For a retry that only waits for a running call.
  Result<> check_room(std::size_t running_calls) const;
  // Whether it is an early retry while the flow turns new calls away.
  bool must_give_way(const Applicant& call) const;
  Result<Pass> admit(const Applicant& call);
  // For every admitted call.
  void note_end(const Pass& pass);

 private:
  enum class Cause : std::uint8_t { running_calls, backlog, loop, early_retry };

  // When the queue ends, by the longest reports of this span of time and of the one before.
  class Reports {
   public:
    void note(Instant now, Duration wait);
    Duration wait(Instant now);

   private:
    void age(Instant now);

    Instant span_start_;
    Instant busy_until_;
    Instant earlier_busy_until_;
  };

  // A count of events, each of which fades with time.
  class Fading {
   public:
    explicit Fading(Duration life) : life_(life) {}
    void add(Instant now);
    double count(Instant now) const;
    double rate_s(Instant now) const;

   private:
    Duration life_;
    Instant at_;
    double count_ = 0;
  };

  struct Flow {
    Reports lasting;  // Backlog::wait_us
    Reports queued;   // Backlog::queued_us
    Fading offered{std::chrono::milliseconds(250)};
    Fading refused{std::chrono::milliseconds(250)};
    Fading ended{std::chrono::milliseconds(250)};
    std::size_t running = 0;
    Instant refusing_until;
    double other_percent = 0;  // Of its deadline, what a slow call needs beyond the reported wait.
    Instant other_at;
  };

  Result<Duration> check_load(Flow& flow, const Applicant& call);
  double allowed_percent(const Flow& flow, bool surge);
  bool loop_has_room(const Flow& flow, Duration time_left, bool surge);
  void count(Cause cause) const;

  Env& env_;
  Unrest unrest_;
  EarlyRetries early_retries_;
  Fading offered_{std::chrono::milliseconds(100)};
  Fading admitted_{std::chrono::seconds(2)};
  Instant no_surge_until_;
  std::map<FlowId, Flow> flows_;
  std::array<prometheus::Counter*, 4> refusals_{};  // By cause.
};

}  // namespace th
