#pragma once

#include <boost/intrusive/list.hpp>
#include <map>
#include <set>

#include "base/memory_account.h"
#include "call/admission.h"
#include "call/body_room.h"
#include "call/live_leaders.h"
#include "call/protocol.h"
#include "call/repeats.h"
#include "call/trail.h"
#include "cluster/cluster.h"
#include "deploy/artifacts.h"

namespace th {

class Coordinator;

// Where calls enter, on any node: admits each and takes it to its coordinator, across failovers. Loop thread only.
//
// A call that is refused here is neither hashed nor forwarded. A quick refusal invites a quick retry, and a loop of
// those would take the cores from the admitted calls. So refusals for overload are held.
class Calls {
 public:
  Calls(Env& env, Bus& bus, Cluster& cluster, Artifacts& artifacts, Coordinator& coordinator);

  // Calls `done` by the deadline, or for a held refusal just after it. The caller has checked that the principal may
  // call the service. Once `given_up` is set, a call without a key is soon cancelled, also on its hosts.
  using GivenUp = std::shared_ptr<const std::atomic<bool>>;
  void call(CallRequest request, Fn<void(CallOutcome)> done, GivenUp given_up = nullptr);
  // The caller checks that the reader may see it, and only then whether it is a tombstone.
  void read(PrincipalId reader, const CallId& id, Done<StoredResult> done, std::optional<Duration> timeout = {});

  // For a new connection that has found most of the node's taken.
  void free_a_connection() { admission_.free_a_connection(); }

  bool idle() const { return pending_.empty(); }

 private:
  using Number = Admission::Number;
  enum class State : std::uint8_t { waiting, forwarded };

  // An outcome whose body is being read in pieces.
  struct Assembly {
    CallOutcome outcome;
    NodeId holder;
    std::optional<StartCall> call;  // If the body is only held, and so may be lost with its coordinator.
    MemoryAccount::Lease lease;
    std::uint32_t pieces = 0;  // That have come.
  };
  // A call's place among those that were last sent the same way, in the order of their tries.
  struct Try : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Number number = 0;
    Instant at;
  };
  using Tries = boost::intrusive::list<Try, boost::intrusive::constant_time_size<false>>;
  struct Pending {
    ToCoordinator message;
    Instant deadline;
    Fn<void(CallOutcome)> done;
    State state = State::forwarded;
    bool is_call = false;  // Or else the read of a result.
    std::string route;
    PrincipalId reader;  // Of a result.
    Loop::TimerId timer = 0;
    Way asked;  // To no one between tries.
    Try latest_try;
    Bus::Ticket ticket = 0;
    Bus::Ticket earlier_ticket = 0;  // Of a try at the same node by another way, whose reply may be arriving.
    std::uint64_t own_ask = 0;       // Like the ticket, if it asks this node.
    unsigned tries = 0;
    bool is_free = false;      // It has no key, and no coordinator can have started it. So any group will do.
    unsigned turned_away = 0;  // While it was free.
    Trail trail;
    std::optional<Forwarding> forwarding;  // Of a call without a key.
    bool may_linger = false;               // A coordinator may still run it, or hold its answer, when it ends here.
    std::unique_ptr<Assembly> assembly;
  };

  // Of stored results, in one group. The principals that wait take turns.
  struct Reads {
    std::size_t running = 0;
    std::set<std::pair<PrincipalId, Number>> line;
    PrincipalId last_served;
  };

  std::pair<FlowId, std::string> find_route(const CallRequest& call) const;
  std::optional<GroupId> free_group(const Pending& pending);
  void tell_coordinators(const WaitingKeys& keys);
  void move_reads(GroupId group);
  void watch_soon();
  Pending& enter(Number number, Pending&& pending);
  CallOutcome unstarted(GroupId group, Error error, std::string route);
  void on_decision(Number number, std::optional<Priority> priority);
  void forward(Number number, Pending& pending);
  void abandon_tries(Pending& pending);
  void set_asked(Pending& pending, Way way);
  void ask_own_coordinator(Number number, Pending& pending);
  void on_reply(Number number, Way way, Result<ToCoordinator::Reply>&& reply);
  void on_outcome(Number number, Pending& pending, NodeId from, CallOutcome&& outcome);
  void hold_refusal(Number number, Pending& pending, CallOutcome refusal);
  void begin_assembly(Number number, Pending& pending, NodeId from, CallOutcome outcome);
  void add_piece(Number number, Pending& pending, Result<StoredResult> piece);
  void ask_for_piece(Number number, Pending& pending);
  void watch();
  void review_tries();
  void give_up_at(Number number, Pending& pending, Instant at);
  void give_up(Number number);
  void cancel_once(Number number, GivenUp given_up);
  void finish(Number number, CallOutcome&& outcome);

  Env& env_;
  Bus& bus_;
  Cluster& cluster_;
  Router& router_;
  Artifacts& artifacts_;
  Coordinator& coordinator_;
  std::uint64_t own_asks_ = 0;
  Breaks breaks_;
  LiveLeaders live_leaders_{env_, router_, breaks_};
  Admission admission_;
  Repeats repeats_;
  BodyRoom bodies_;
  Number last_number_ = 0;
  std::map<Number, Pending> pending_;  // Ordered, since callers see in which order a stopping node drops them.
  std::map<std::pair<GroupId, Way>, Tries> tries_;
  std::map<GroupId, Reads> reads_;
  Timer watch_timer_;
};

}  // namespace th
