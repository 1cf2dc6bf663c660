#pragma once

#include <set>

#include "cluster/placement/roll_call.h"
#include "cluster/placement/warmer.h"

namespace th::cluster {

// Asks for the leaderships that the placement gives to this node, all at once, once it has been steady for a
// while and has warmed its caches. Each time it soon loses them again, the wait doubles. Nodes that started together do
// not wait, and one that was stopped on request waits only until it is warm. Loop thread only.
class Reclaimer {
 public:
  Reclaimer(Context context, Warmer& warmer, bool was_stopped);

  // Is told again and again of all the partitions that this node will lead once its groups have changed, ascending, and
  // of none if no change is due. Returns whether to wait for it.
  using Preparer = Fn<bool(std::span<const PartitionId>)>;
  void set_preparer(Preparer preparer) { preparer_ = std::move(preparer); }

  bool preparing() const { return preparing_ && willing_; }
  // Whether a node that was stopped on request has its groups back, or has tried for Limits::steady_after since this
  // was first asked. The next node of a rolling restart would otherwise leave its own to the same stand-ins. It stays
  // true.
  bool is_back();
  bool has_its_links() const { return roll_call_.is_complete(); }
  void tick(bool willing);
  // The placement is about to give these nodes these groups. Returns whether this one is still warming up for that.
  bool prepare(const std::map<NodeId, std::vector<GroupId>>& to_lead);

  // It leaves a partition that is preferred here with whoever leads it, from lend() until recall().
  void lend(GroupId group);
  void recall(GroupId group);
  const std::set<GroupId>& lent() const { return lent_; }

  // The groups that it would ask for now, but for the preparer.
  std::set<GroupId> held_up() const;
  void reclaim_unprepared(GroupId group);

 private:
  void on_leader_change(GroupId group, LeaderHint hint);
  void hand_over(NodeId to, const Reclaim& reclaim);
  void stumble();
  bool newly_started() const;
  bool is_cut_off() const;
  bool is_copying_results() const;
  bool is_steady() const;
  void warm();
  void reclaim_if_due();

  Context context_;
  Warmer& warmer_;
  RollCall roll_call_{context_};
  Preparer preparer_;
  std::vector<PartitionId> prepared_;
  bool preparing_ = false;
  std::set<GroupId> away_;  // Preferred here, led elsewhere and not lent.
  std::set<GroupId> lent_;
  std::set<GroupId> been_home_;           // Seen under their preferred leader while this node was newly started.
  std::map<GroupId, Term> reclaimed_in_;  // The term of the leader that was asked, until another is known.
  std::vector<GroupId> coming_;
  std::set<GroupId> going_;
  std::optional<Instant> held_back_since_;
  std::map<NodeId, Reclaim> asked_;  // Since the last tick. The asker may have got a new placement a moment sooner.
  bool willing_ = true;
  int patience_ = 1;  // In units of Limits::steady_after.
  std::optional<Instant> stumbled_at_;
  const Instant started_at_;
  Instant next_at_;
  std::optional<Instant> back_by_;
};

}  // namespace th::cluster
