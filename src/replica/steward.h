#pragma once

#include <set>

#include "base/metrics.h"
#include "replica/peers.h"

namespace th::replica {

// Decides, from clocks and suspicions, when a replica campaigns, resigns, hands over or changes its group's members.
// No promise depends on these decisions. Loop thread only.
class Steward {
 public:
  Steward(Env& env, Groups& groups, Peers& peers);

  // Looks at a touched replica.
  void review(Replica& replica);
  // Of a new group's founders, the first is given time to win.
  void schedule_first_election(Replica& replica);
  void reconfigure(Replica& replica, const std::vector<Member>& voters);
  // Returns whether the hand-over began.
  bool transfer(Replica& replica, Member to, bool even_if_unwilling = false);

  // A node whose log is `stuck`, or very slow, cannot commit a hand-over in time, so it resigns.
  void set_condition(bool willing, bool cold, bool stuck);
  // The voters that could take over from this leader now, the best first.
  std::vector<Member> successors(Replica& replica);
  // Whether the leader hears from this follower, and could soon count on it.
  bool keeps_up(Replica& replica, Member member);
  bool is_silent(Member member);
  // Whether this follower has been silent for seconds, or lacks what was committed seconds ago. A healthy follower
  // fails keeps_up() for a moment with each large write, but never this.
  bool is_behind(Replica& replica, Member member);
  // Whether this replica leads, and at least `seats` voters, which are all that it has, run and hold the group.
  // A minority may be behind for want of room.
  bool is_whole(Replica& replica, std::size_t seats);
  void set_zones(std::map<NodeId, std::string> zones) { zones_ = std::move(zones); }
  void tick();
  // Call it every heartbeat while a sync is late.
  void make_way_for_quicker_logs();

 private:
  Duration turn_to_stand(const Replica& replica) const;
  Duration retry_delay(const Replica& replica);
  void schedule(Replica& replica, Instant at);
  void hold_due_elections();
  bool has_quorum(const Replica& replica, bool counting_self);
  bool can_take_over(Replica& replica, Member to, bool even_if_unwilling);
  void pass_to_successor(Replica& replica);
  void begin_transfer(Replica& replica, Member to, Duration patience);
  bool hand_over(Replica& replica, const std::vector<Member>& candidates, bool even_if_unwilling = false);
  void look_after(Replica& replica);
  void step_towards_wanted(Replica& replica);

  Env& env_;
  Groups& groups_;
  Peers& peers_;
  bool willing_ = true;
  bool cold_ = false;
  bool stuck_ = false;
  std::map<NodeId, std::string> zones_;
  std::map<GroupId, Instant> campaigns_;
  std::set<GroupId> tended_;  // Leaders that are handing over, changing members or damaged.
  Timer timer_;
  Instant timer_at_;
  Instant next_mark_;
  prometheus::Counter& elections_;
  prometheus::Counter& hand_overs_;
};

}  // namespace th::replica
