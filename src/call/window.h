#pragma once

#include <optional>
#include <vector>

#include "base/types.h"

namespace th {

// How many calls of one flow may run at once. A pure state machine.
//
// A call's time is its own work, and waiting: for hosts, relays, loops, the network and the log. The window is sized so
// that the median call waits for `target`, wherever that may be. By Little's law, if a call ran among 100 and took 50
// ms, calls end at 2,000 a second. With 10 ms of work and a target of 200 ms, the window may be 2,000 x 0.21 = 420.
// Even if the cluster turns out to be full already, that many calls wait no longer than the target.
//
// The window grows at once. It shrinks only if calls that started after others had been found slow are slow too. So it
// keeps its size through a failover, which delays only the calls that were running.
class Window {
 public:
  struct Pass {
    Instant at;
    std::size_t among = 0;  // The calls that were running, this one included.
  };

  struct Ending {
    enum class Kind : std::uint8_t {
      finished,
      timed_out,
      untelling,  // It says nothing about the load, as when its result was already stored.
    };
    Kind kind = Kind::untelling;
    Duration work{};  // If it finished.
  };

  explicit Window(Duration target) : target_(target) {}

  // Which flow of this node has more calls than it can run. That one is to give way in any queue that they share. So it
  // aims at a shorter wait, and the others bear a longer one before they shrink.
  enum class Overloaded : std::uint8_t { none, this_flow, another_flow };
  void set_overloaded(Overloaded who) {
    aim_ = who == Overloaded::this_flow ? target_ * 4 / 5 : target_;
    bearable_ = who == Overloaded::another_flow ? 2 * target_ : aim_;
  }

  std::size_t running() const { return running_; }
  bool has_room() const { return static_cast<double>(running_) < size_; }
  // How long a call takes while the window is full, at most.
  Duration time_when_full() const { return target_ + work_; }
  // How long the next call is likely to take. Until slowness is confirmed, it may have been a failover that is over.
  Duration likely_time() const { return confirmed_slow_ ? took_ : std::min(took_, time_when_full()); }
  // How long it takes for this many calls to end.
  Duration time_to_end(std::size_t calls) const;

  Pass start(Instant now) { return {now, ++running_}; }
  void end(const Pass& pass, Instant now, Ending ending);

 private:
  struct Sample {
    double size = 0;  // That this call speaks for.
    Duration took;
    Duration work;
    bool slow_again = false;
  };

  void end_round(Instant now);

  // Before anything is known. Calls of a few milliseconds a host, as most are, end within the target.
  static constexpr double kFirstSize = 64;

  const Duration target_;
  Duration aim_ = target_;
  Duration bearable_ = target_;
  double size_ = kFirstSize;
  std::size_t running_ = 0;
  std::vector<Sample> round_;
  Duration took_{};  // The medians of the last round.
  Duration work_{};
  std::optional<Instant> slow_since_;
  bool confirmed_slow_ = false;
};

}  // namespace th
