#pragma once

#include <set>

#include "cluster/warmer.h"

namespace th::cluster {

// Asks for the leaderships that the placement gives to this node, in one quick run, once it has been steady for a
// while and has warmed its caches. Each time it loses them again, the wait doubles. Nodes that started together do not
// wait. Loop thread only.
class Reclaimer {
 public:
  explicit Reclaimer(Context context);

  void tick(bool willing);

 private:
  bool prefers(GroupId group, NodeId node) const;
  void on_leader_change(GroupId group, LeaderHint hint);
  void stumble();
  bool newly_started() const;
  bool is_cut_off() const;
  void reclaim(std::size_t most);

  Context context_;
  Warmer warmer_;
  std::set<GroupId> away_;       // Preferred here and led elsewhere.
  std::set<GroupId> been_home_;  // Seen under their preferred leader while this node was newly started.
  GroupId cursor_;
  bool willing_ = true;
  int patience_ = 1;  // In units of Limits::steady_after.
  std::optional<Instant> stumbled_at_;
  const Instant started_at_;
  Instant next_at_;
};

}  // namespace th::cluster
