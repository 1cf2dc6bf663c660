#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <map>

#include "call/fair_line.h"
#include "call/laggards.h"
#include "call/window.h"
#include "shard/run/protocol.h"

namespace prometheus {
class Counter;
class Gauge;
}  // namespace prometheus

namespace th {

// The door of the node that calls enter through: lets each start or wait, and gives it its Priority on the hosts. Loop
// thread only.
//
// All calls share one Window, counted in expected CPU, and one FairLine of those that wait for room in it. A waiting
// call costs the cluster nothing. One that finds no room in time is refused only at its deadline, so that a retry,
// under whatever key, comes no sooner. See docs/overload.md.
//
// A spike waits its turn in the order of arrival. In an overload that would start each call with the least time left,
// so calls then go by lot. Those that have waited long come after the fresh ones, and the repeats of waiting calls come
// last. So a call either starts soon or not at all, and none takes the hosts' time when its client is about to give up.
//
// Calls that hang, as in a loop, on a cold host or on a lost partition, use up places and leave none. Three rules keep
// them from shutting out those that could be served. A kind of call that comes back quickly may run beside a full
// window. A call that a later one of its kind has overtaken, while no host had a queue, is a *straggler*, which is set
// aside. And a kind that has ceased to finish any is *stuck*: its calls have a window and a line apart until one does.
class Admission {
 public:
  using Number = FairLine::Number;
  static constexpr Duration kLongestPromptDeadline = 2s;

  // A kind of call, whose cost is learnt. Long arguments mostly list keys, and such calls cost far less than those over
  // all rows.
  struct Key {
    Key(FlowId flow_id, Duration time_allowed, std::size_t argument_bytes = 0, bool query = false);
    auto operator<=>(const Key&) const = default;

    FlowId flow;
    bool is_patient;  // Such calls have a window and a line apart, since one may keep its room for a minute.
    bool has_long_arguments;
    bool is_query;
  };
  struct Ending {
    enum class Kind : std::uint8_t {
      finished,
      timed_out,
      failed,     // In another way, as when its function has used up its CPU.
      untelling,  // It says nothing about the load, as when its result was already stored.
    };
    Kind kind = Kind::untelling;
    Duration work{};  // The rest if it finished: the time that it would have taken alone,
    bool passed_every_queue = false;
    Duration cpu{};
    Duration host_queue{};  // and the longest queueing delay that a host reported.
    NodeId last_host;
    Duration lag{};       // By which that one answered after nine in ten, beside its work.
    Duration wave_gap{};  // What it waited only because waves are kept apart.
  };
  // Hears once of each call, unless that leaves first: that it starts, or with nothing, that it is refused early for
  // want of connections. That may be from inside any method, and it may call them again.
  using Decided = Fn<void(Number, std::optional<Priority>)>;

  Admission(Env& env, Decided decided);

  static Error refusal();
  static prometheus::Counter& refusals(Env& env, const char* cause);

  static constexpr std::uint32_t kLotOfARepeat = UINT32_MAX;
  // `lot` is drawn from the call's idempotency key, if it has one, as DAGOR does from the user. So most repeats of a
  // call that has lost lose too, even where they are not known as such.
  void arrive(Key key, Number number, Duration time_left, std::uint32_t lot);
  // For every call, when it has ended. One that has not started counts as refused.
  void leave(Number number, Ending ending);
  // A running call that only waits, as for a lost partition, gives its room back.
  void set_aside(Number number);
  // To be called every few milliseconds while any call is open.
  void review();
  // Refuses a call that has waited long, if waiting calls take a good part of the node's connections.
  void free_a_connection();

 private:
  // A window and its line.
  struct Lane {
    explicit Lane(Duration target);

    Window window;
    FairLine line;
    std::map<PrincipalId, Duration> running;  // The cost of each one's calls in the window, if it has any.
    Window::Load quick;                       // Those of the kinds that are quick.
    Duration started_since_review{};
    Instant held_back_at = Instant::min();  // When a call last left the line.
    Instant refused_at = Instant::min();
    Instant probes_paid_at = Instant::min();
    std::map<PrincipalId, Instant> principals_refused_at;
  };
  struct Kind {
    Lane* lane;     // Of all its calls.
    Duration cost;  // These two are typical values.
    Duration work{};
    double samples = 0;
    bool is_quick = true;
    Instant finished_at = Instant::min();
    Window::Load load;
    absl::btree_set<std::pair<Instant, Number>> running;  // With their starts.
    absl::btree_set<Number> waiting;
    std::size_t open_calls = 0;
    Instant overtaken_before = Instant::min();
    double straggler_credit = 0;
  };
  enum class State : std::uint8_t { waiting, hopeless, running, straggling };
  struct Call {
    Number number;
    PrincipalId principal;
    Kind& kind;
    Window::Claim claim;
    Instant arrived;
    Instant deadline;
    FairLine::Entry entry;
    State state = State::waiting;
    Instant started;
  };

  Kind& kind_of(Key key);
  bool is_lately(Instant at) const;
  bool has_calls_to_spare(const Lane& lane, PrincipalId principal) const;
  bool is_overloaded(const Lane& lane, PrincipalId principal) const;
  std::size_t held_calls() const;
  void renew_trust(Lane& lane) const;
  bool has_room(const Lane& lane) const;
  bool may_pass(const Call& call) const;
  bool is_proven(const Kind& kind) const;
  bool has_time(const Call& call) const;
  Priority priority_of(const Call& call) const;
  void start(Call& call);
  void join_line(Call& call, std::uint32_t lot);
  void leave_line(Call& call);
  void note_refusal(const Call& call);
  bool yield_to_fresh_calls(Call& call);
  void admit(Call& call);
  void move_line(Lane& lane);
  void move_past_line(Kind& kind);
  bool shed_one();
  static void count(const Call& call, int times);
  void stop_counting(Call& call);
  void set_aside(Call& call, Duration keeps_room_for);
  void change_lane(Kind& kind, Lane& from, Lane& to);
  Duration aim_of(const Call& call) const;
  void end(Call& call, const Ending& ending);
  void learn(Kind& kind, Duration cpu, Duration work) const;
  static void set_quick(Kind& kind, bool is_quick);
  void review_running(Kind& kind);

  Env& env_;
  Decided decided_;
  Lane prompt_;
  Lane patient_;
  Lane stuck_;
  Laggards laggards_;
  std::map<Key, Kind> kinds_;
  absl::node_hash_map<Number, Call> calls_;
  absl::btree_set<Number> hopeless_;  // They only wait for their deadlines.
  Instant reviewed_at_;
  Duration between_reviews_ = 10ms;  // A moving mean.
  prometheus::Gauge& waiting_gauge_;
  prometheus::Counter& refusals_;
  prometheus::Counter& stragglers_;
};

}  // namespace th
