#pragma once

#include <map>

#include "call/protocol.h"
#include "cluster/cluster.h"

namespace th {

// Where calls enter, on any node: takes each to its coordinator, across failovers. Loop thread only.
class Calls {
 public:
  Calls(Env& env, Bus& bus, Cluster& cluster);

  // Calls `done` by the deadline. The caller has checked that the principal may call the service.
  void call(CallRequest request, Fn<void(CallOutcome)> done);
  // The caller checks that the reader may see it.
  void read(const CallId& id, Done<StoredResult> done);

  bool idle() const { return pending_.empty(); }

 private:
  struct Pending {
    ToCoordinator message;
    Instant deadline;
    Fn<void(CallOutcome)> done;
    Loop::TimerId timer = 0;
    NodeId asked;  // None between tries.
    Instant asked_at;
    Bus::Ticket ticket = 0;
    unsigned tries = 0;
  };
  using Number = std::uint64_t;

  GroupId group_for(const std::optional<CallKey>& key);
  void enter(ToCoordinator message, Duration time_left, Fn<void(CallOutcome)> done);
  void forward(Number number, Pending& pending);
  void on_reply(Number number, Result<ToCoordinator::Reply> reply);
  void watch();
  void give_up(Number number);
  void finish(Number number, CallOutcome outcome);

  Env& env_;
  Bus& bus_;
  Router& router_;
  Number last_number_ = 0;
  std::map<Number, Pending> pending_;
  Timer watch_timer_;
};

}  // namespace th
