#pragma once

#include <map>

#include "call/early_retries.h"
#include "call/protocol.h"
#include "cluster/cluster.h"

namespace th {

// Where calls enter, on any node: takes each to its coordinator, across failovers. Loop thread only.
//
// A quick refusal invites a quick retry, and a loop of those would take the cores from the admitted calls. So while a
// route turns new calls away, one that comes back before its Retry-After is held here, at no cost to its coordinator.
// If this node gave the first refusal, the body is not even hashed.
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
    Way asked;  // To no one between tries.
    Instant asked_at;
    Bus::Ticket ticket = 0;
    unsigned tries = 0;
    std::optional<Instant> held_until;
  };
  struct Overload {
    Instant until;
    std::string route;
  };
  using Number = std::uint64_t;

  GroupId group_for(const std::optional<CallKey>& key);
  void enter(ToCoordinator message, Duration time_left, Fn<void(CallOutcome)> done);
  const Overload* overload_of(const CallRequest& call) const;
  void note_overload(const CallRequest& call, const CallOutcome& outcome);
  bool hold(Pending& pending);
  void release(Number number, Pending& pending);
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
  EarlyRetries early_retries_;
  absl::flat_hash_map<std::uint64_t, Overload> overloads_;  // By a hash of service and path.
  Timer watch_timer_;
};

}  // namespace th
