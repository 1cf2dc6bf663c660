#pragma once

#include <array>
#include <map>

#include "base/ids.h"
#include "base/limits.h"

namespace th::replica {

// What a node concludes from lateness, its own and its peers'. It decides only when leaders change. It does no IO.
//
// A stall and a pause begin alike, so the patience with a silent peer follows what has been seen here: short where
// nobody stalls, as long as a call's deadline affords where some do, and longer where all are late, since an election
// would only add work. A node that runs for 30 ms in every 150 is never silent for long, and has to notice by itself.
// journal/failover-at-peak.md has the figures.
class Nerves {
 public:
  explicit Nerves(const Limits& limits) : limits_(limits) {}

  // At each tick. `absence` is by how much it was late, if that is worth noting. Returns whether this node has now been
  // stopped again and again, for longer than it ran in between.
  bool note_tick(Instant now, Duration absence);
  // Whether it has lately been half way there.
  bool is_late(Instant now) const { return now < late_until_; }

  // One of this many peers, or this node, runs after this much silence.
  void note_silence(NodeId node, std::size_t peers, Duration silence, Instant now);
  bool is_stall(Duration silence) const { return silence > 2 * limits_.heartbeat_interval; }
  // The silence after which a peer is suspected.
  Duration patience() const { return patience_at(level_); }
  // Whether a peer that leaves out every other heartbeat may still stand still for Limits::suspect_after.
  bool takes_half_pace() const { return patience() >= limits_.suspect_after + 2 * limits_.heartbeat_interval; }

 private:
  static constexpr int kHighestLevel = 4;

  Duration patience_at(int level) const;

  const Limits& limits_;
  Instant ticked_at_;
  Duration lost_{};
  Instant late_until_ = Instant::min();
  std::map<NodeId, Instant> false_alarms_;
  int level_ = 0;
  std::array<Instant, kHighestLevel + 1> needed_at_;  // When each level was last of use.
};

}  // namespace th::replica
