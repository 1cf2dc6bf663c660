#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <memory>
#include <set>

#include "call/execution.h"

namespace prometheus {
class Counter;
class Gauge;
}  // namespace prometheus

namespace th {

// Runs the calls of the result groups that this node leads. Every retry of a key comes here, and joins the running
// call, so a storm of retries adds no work on the hosts. So does a call without a key that its node sends again. Loop
// thread only.
class Coordinator {
 public:
  Coordinator(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster, Artifacts& artifacts, Waves& waves);

  // It may respond at once. A large answer that is not stored comes whole only for this node's own door.
  void serve(ToCoordinator message, NodeId door, Done<ToCoordinator::Reply> respond);

  bool idle() const { return running_calls_ == 0; }
  std::optional<CallId> oldest_running(GroupId group) const;
  // Hears of each call how long its hosts' queues were, but for the slowest tenth of them.
  void on_host_queue(Fn<void(Duration)> listener) { on_host_queue_ = std::move(listener); }

 private:
  using Respond = Done<ToCoordinator::Reply>;

  struct Arrival {
    GroupId group;
    Instant deadline;
    StartCall call;
    Respond respond;
    NodeId door;  // Or the node that it has come through.
  };
  struct Joined {
    Arrival arrival;
    Loop::TimerId timer = 0;
  };
  // The running call of one key, and the later requests under that key.
  struct Running {
    CallId id;
    Term term;  // Of the group, when it began.
    Digest fingerprint{};
    std::shared_ptr<Execution> execution;
    std::vector<std::shared_ptr<Joined>> joined;
  };
  // An answer that its door reads in pieces.
  struct Held {
    CallOutcome head;
    Bytes body;
    MemoryAccount::Lease lease;
  };
  // A call without a key, while it runs and, if its result is stored or held, until its deadline.
  struct Unkeyed {
    std::vector<Respond> repeats;
    std::optional<CallId> stored;
    std::unique_ptr<Held> held;
    std::weak_ptr<Execution> execution;
    NodeId door;  // Of its latest arrival.
    Instant deadline;
    std::optional<Instant> orphaned_at;  // The connection to that node has broken since.
    bool is_abandoned = false;
  };
  struct Terms {
    Term open;  // The latest in which this node, as leader, had applied all entries of earlier leaders.
    bool fencing = false;
  };

  void accept(Arrival arrival);
  void open_term(GroupId group);
  void execute(Arrival arrival, Term term, Execution::Floor floor);
  void join(Running& running, Arrival arrival);
  void join(Unkeyed& first, Arrival arrival);
  void orphan_calls(NodeId door);
  void hold_if_large(Unkeyed& call, CallOutcome& outcome, MemoryAccount::Lease lease);
  void end_unkeyed(const Forwarding& forwarding, const Result<ToCoordinator::Reply>& reply, bool is_stored);
  void read_held(const ReadHeld& wish, Respond respond);
  void release_key(const Digest& key, const CallOutcome& outcome);
  void replay(const CallId& running, Arrival arrival, Error if_none);
  void read(const CallId& id, std::optional<std::uint32_t> piece, Respond respond);
  // Answers from the group's store, after a fence.
  void look_up(GroupId group, Fn<CallOutcome(const ResultStore&)> find, Respond respond);
  Result<> check_room();
  void count_calls(int change);

  Env& env_;
  Bus& bus_;
  Scheduler guests_;
  Forecasts forecasts_;
  RoutesWithRounds routes_with_rounds_;
  CallParts parts_;
  std::uint64_t last_serial_;
  std::map<GroupId, Terms> terms_;
  absl::node_hash_map<Digest, Running> running_;
  std::map<Forwarding, Unkeyed> unkeyed_;
  std::set<CallId> executing_;
  std::size_t running_calls_ = 0;
  prometheus::Gauge& running_gauge_;
  prometheus::Counter& refusals_;
  Fn<void(Duration)> on_host_queue_;
};

}  // namespace th
