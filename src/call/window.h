#pragma once

#include <algorithm>
#include <functional>
#include <queue>
#include <vector>

#include "base/types.h"

namespace th {

// How much work may run at once, in expected CPU: as much as has lately finished, and a little more. A pure state
// machine.
//
// A call's time is its own work, and waiting: for hosts, relays, loops, the network and the log. Each call that
// finishes leaves a place of its own cost in the window, which lasts for the target and the call's own work. So if
// calls of 2 ms end at 400 a second, a target of 250 ms gives places for 200 ms of CPU: 100 such calls, or four of 50
// ms. While calls wait less than the target, each place is used again before it lapses, and the window can double with
// every round trip. Once the cluster is full, calls end no faster, and by Little's law they wait for the target,
// wherever that may be.
//
// The capacity is never estimated, so the windows of all doors add up to what the cluster has really done. For the same
// reason, an error that all expected costs share cancels out.
class Window {
 public:
  struct Claim {
    Duration cost;
    Duration target;  // How long the call should wait at most. It is less than the window's for a short deadline.
  };
  // Of some running calls.
  struct Load {
    void add(const Load& other, int times = 1) {
      calls += times * other.calls;
      cost += times * other.cost;
    }

    std::int64_t calls = 0;
    Duration cost{};
  };

  // `memory` is how long calls must end at a lower pace before the earlier one is forgotten.
  Window(Duration target, Duration memory) : target_(target), memory_(memory) {}

  // Lets the places that are due lapse. The other functions go by the last such time.
  void advance(Instant now);
  // No call has lately been refused, or is waiting. So the present pace is one to remember.
  void note_calm();
  // A call that `took` this long has met no queue, while others are held back. So the trouble since the last calm is
  // over, and the window gets back the places that it has lost, until the calls that it now lets in have left their
  // own. That happens once for each calm, since the cluster may still be weak.
  // Returns whether it has.
  bool recover(Duration took);
  // Whether it has fewer places than in a recent calm. Then no storm fills it, but the cluster has become slower.
  bool is_below_calm() const;
  // Gives room for a burst, of which each slow call takes back its own part.
  void trust() { trust_ = 1; }

  const Load& running() const { return running_; }
  // Nearer to no wait than to the target.
  bool is_quick() const { return 2 * wait_ < target_; }
  Duration size() const { return std::max(size_for(places()), scaled(target_, trust_)); }
  // The same, or what it was before a stall.
  Duration usual_size() const { return std::max({size(), peak_, last_peak_}); }
  bool has_room() const;
  // Whether this load is small enough to run beside a window that other calls have filled.
  bool has_room_beside(const Load& load) const { return 2 * load.cost < places_ || fits_burst(load, kBurstBeside); }
  // How much work a full window starts in this time.
  Duration starts_in(Duration time) const;
  // How long the next call with this target is likely to wait. Calls end at their usual pace after a stall.
  Duration likely_wait(Duration target) const {
    return scaled(target, std::min(running_.cost * 1.0 / usual_size(), 1.0));
  }

  void start(const Claim& claim) { running_.add({1, claim.cost}); }
  // One of these three follows. `cost` is what such calls are now known to cost. `idle` is the part of its time in
  // which it waited, but not for other calls.
  void finish(const Claim& claim, Duration took, Duration work, Duration cost, Duration idle = {});
  void time_out(const Claim& claim, Duration took);
  // For a call whose time says nothing of the load. It leaves the room that it took, for so long.
  void give_back(const Claim& claim, Duration lasts);

 private:
  // A burst has at most this many calls, and one target of CPU. Loops also spend time on each, which no cost shows.
  static constexpr double kBurstCalls = 64;
  static constexpr double kBurstBeside = 1.0 / 8;

  static Duration scaled(Duration time, double factor) { return std::chrono::duration_cast<Duration>(factor * time); }
  Duration places() const { return places_ + recovered_places_; }
  Duration size_for(Duration places) const;
  bool fits_burst(const Load& load, double part) const;
  void note_wait(const Claim& claim, Duration wait);
  void end(const Claim& claim, Duration place, Duration lasts);

  const Duration target_;
  const Duration memory_;
  Instant now_;
  Load running_;
  using Lapse = std::pair<Instant, Duration>;  // Of a place.
  std::priority_queue<Lapse, std::vector<Lapse>, std::greater<>> lapses_;
  Duration places_{};  // Their sum.
  double trust_ = 1;   // The part of a burst that has room.
  Duration wait_{};    // The mean by cost, over about a window of calls.
  // The most places while all was calm: since `peak_since_`, and in the `memory` before that.
  Duration peak_{};
  Duration last_peak_{};
  Instant peak_since_;
  Instant calm_at_ = Instant::min();
  Duration calm_places_{};  // The most, up to then.
  bool has_recovered_ = false;
  Duration recovered_places_{};
  Instant recovered_until_;
};

}  // namespace th
