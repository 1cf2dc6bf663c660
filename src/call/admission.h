#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "call/window.h"
#include "shard/run/protocol.h"

namespace prometheus {
class Counter;
class Gauge;
}  // namespace prometheus

namespace th {

// The door of the node that calls enter through: lets each start, wait or go away. Loop thread only.
//
// Each flow has a Window of running calls, and a line of those that wait for room in it. A waiting call costs the
// cluster nothing. One that could no longer finish in time is refused, which in a lasting overload happens as it
// arrives. See docs/overload.md.
class Admission {
 public:
  using Number = std::uint64_t;  // Of a call. They ascend.

  // Calls with very different deadlines have their own lines, so that a patient batch does not shut out a screen. So do
  // those with long arguments: they mostly list keys, and are served while calls over all rows wait for a cold host.
  struct Key {
    Key(FlowId flow_id, Duration time_allowed, std::size_t argument_bytes = 0);
    auto operator<=>(const Key&) const = default;

    FlowId flow;
    int deadline_class;
    bool has_long_arguments;
  };
  enum class Verdict : std::uint8_t { start, wait, refuse };

  // `decided` hears, once, whether a call that waited starts or is refused. It may call this again.
  Admission(Env& env, Fn<void(Number, Verdict)> decided);

  static Error refusal();
  static prometheus::Counter& refusals(Env& env, const char* cause);

  Verdict arrive(Key key, Number number, Duration time_left);
  // For every call that was not refused, whether it started or still waits.
  void leave(Key key, Number number, Window::Ending ending);
  // Sets stragglers aside, and refuses the waiting calls that have become hopeless. To be called every few milliseconds
  // while any call is open.
  void review();

  // For a refusal by another node.
  void note_refusal(Key key);
  // Whether it has lately refused calls of the flow, with any deadline.
  bool is_refusing(FlowId flow) const;

  void note_early_retry(Key key);
  // Whether the flow has lately retried before its Retry-After. Only after arrive().
  bool retries_early(Key key) const;

 private:
  struct Flow {
    PrincipalId principal;
    Window window;
    std::map<Number, Instant> line;            // With their deadlines.
    absl::btree_map<Number, Instant> started;  // Those in the window. They start in the order of their numbers.
    std::size_t stragglers = 0;
    unsigned starts_since_review = 0;
    Instant line_since;
    bool reviewed = true;
    std::size_t latecomers = 0;             // They joined the line in the second half of its youth, or later.
    Instant held_back_at = Instant::min();  // When a call last left the line or was refused.
    Instant refused_at = Instant::min();
    Instant retried_early_at = Instant::min();
  };

  Flow& flow_of(Key key, Duration time_left);
  bool is_lately(Instant at) const;
  bool can_wait(const Flow& flow, std::size_t place, Instant deadline) const;
  void set_stragglers_aside(Flow& flow);
  bool may_start(const Flow& flow) const;
  void move_line(Flow& flow);
  void start(Flow& flow, Number number);
  void refuse(Flow& flow);
  void note_refusal(Flow& flow);

  Env& env_;
  Fn<void(Number, Verdict)> decided_;
  std::map<Key, Flow> flows_;
  std::size_t waiting_ = 0;
  Instant reviewed_at_;
  Duration between_reviews_ = 10ms;  // A moving mean.
  std::map<PrincipalId, Instant> refused_at_;
  prometheus::Gauge& waiting_gauge_;
  prometheus::Counter& refusals_;
  prometheus::Counter& stragglers_;
};

}  // namespace th
