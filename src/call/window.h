#pragma once

#include <algorithm>
#include <functional>
#include <queue>
#include <vector>

#include "base/types.h"

namespace th {

// How many calls of one flow may run at once: as many as have lately finished, and a few more. A pure state machine.
//
// A call's time is its own work, and waiting: for hosts, relays, loops, the network and the log. Each call that
// finishes leaves a place in the window, which lasts for `target` and the call's own work. So if calls with 10 ms of
// work end at 2,000 a second, a target of 200 ms gives 420 places. While calls wait less than the target, each place
// is used again before it lapses, and the window can double with every round trip. Once the cluster is full, calls end
// no faster, and by Little's law they wait for the target, wherever that may be.
//
// The capacity is never estimated, so the windows of all flows at all doors add up to what the cluster has really done.
//
// A call that a later one has overtaken, on a quick way through every queue, is a *straggler*: it waits for something
// of its own, such as a cold host's slices. Stragglers are set aside, or they would fill the window and shut out the
// calls that could be served.
class Window {
 public:
  struct Ending {
    enum class Kind : std::uint8_t {
      finished,
      timed_out,
      untelling,  // It says nothing about the load, as when its result was already stored.
    };
    Kind kind = Kind::untelling;
    Duration work{};  // These two if it finished.
    bool passed_every_queue = false;
  };
  // A flow that gives way aims at a shorter wait, so that others get their share of any queue that they have in common.
  enum class Manner : std::uint8_t { ordinary, giving_way };

  // `memory` is how long calls must end at a lower pace before the earlier one is forgotten.
  Window(Duration target, Duration memory) : target_(target), memory_(memory) {}

  // Lets the places that are due lapse. The other functions go by the last such time.
  void advance(Instant now);
  // The flow is in no trouble. If its calls are also quick, or none runs, it gets room for a burst, of which each
  // slow call takes back one place.
  void trust();
  // Whether calls are quick, and none has been held back for half of the target and a call's work.
  bool has_recovered(Instant held_back_at) const;
  // Like trust(), but only for as many calls as would end within the target if their work were done in turn.
  void trust_warily();

  std::size_t running() const { return running_; }
  bool has_room() const { return static_cast<double>(running_) < size(places_); }
  // How many calls a full window starts in this time.
  double starts_in(Duration time) const { return size(places_) * time / std::max<Duration>(likely_time(), 1us); }
  // How long a call takes while the window is full.
  Duration time_when_full() const { return target_ + work_; }
  // How long the next call is likely to take.
  Duration likely_time() const { return unless_stalled(std::min(took_, time_when_full())); }
  // What a call must have left when it starts, to be nearly sure of finishing.
  Duration time_to_allow() const { return unless_stalled(time_when_full()) + likely_time(); }
  // The same, to have a good chance.
  Duration least_time_to_allow() const { return unless_stalled(time_when_full()) + likely_time() / 4; }
  // How long it takes for this many calls to end.
  Duration time_to_end(std::size_t calls) const;

  void start() { ++running_; }
  void end(Duration took, Ending ending, Manner manner);
  // If the running call that started then is a straggler, it counts as ended, and must not be given to end().
  bool set_aside(Instant started);

 private:
  // Room on trust. Calls of three milliseconds a host, as most are, end within the usual target.
  static constexpr std::size_t kBurst = 64;
  // Nothing but their deadlines holds stragglers back, so they may crowd each other out. That is worth it if at least
  // one call in eight is quick.
  static constexpr double kStragglersForQuickCall = 7;

  double size(double places) const;
  double most_places() const { return std::max({places_, peak_, last_peak_}); }
  Duration unless_stalled(Duration time) const;
  bool is_quick() const;
  void add_place(Duration lasts, double share);

  const Duration target_;
  const Duration memory_;
  Instant now_;
  std::size_t running_ = 0;
  using Lapse = std::pair<Instant, double>;  // Of a place, or a share of one.
  std::priority_queue<Lapse, std::vector<Lapse>, std::greater<>> lapses_;
  double places_ = 0;  // Their sum.
  std::size_t least_size_ = kBurst;
  Instant finished_at_;
  Instant overtaken_before_ = Instant::min();
  double straggler_credit_ = 0;
  Duration took_{};  // These two are means over about a window of finished calls.
  Duration work_{};
  // The most places while the flow was in no trouble: since `peak_since_`, and in the `memory` before that.
  double peak_ = 0;
  double last_peak_ = 0;
  Instant peak_since_;
};

}  // namespace th
