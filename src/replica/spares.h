#pragma once

#include "replica/peers.h"

namespace th::replica {

// Chooses which followers are spare: those that a majority can do without. They get their entries with the next
// heartbeat and sync them when they have to sync anyway, which halves the messages of a trickle of small writes.
// All of a node's groups rely on the same few peers. If one of those is late, or the leader's own log, the spares
// are called on at once. No promise depends on the choice. Loop thread only.
class Spares {
 public:
  Spares(Env& env, Groups& groups, const Store& store, Peers& peers)
      : env_(env), groups_(groups), store_(store), peers_(peers), timer_(env.loop) {}

  // Sets Follower::spare, if the replica leads and has new entries.
  void choose(Replica& replica);
  void end_turn();

 private:
  // Entries that only the first followers were sent.
  struct Reliance {
    GroupId group;
    LogIndex index;
    Instant late_at;
  };

  bool is_dependable(const Replica& replica, const raft::Follower& follower, const Peer& peer) const;
  Replica* unmet(const Reliance& reliance) const;
  void call_on_spares();

  Env& env_;
  Groups& groups_;
  const Store& store_;
  Peers& peers_;
  std::deque<Reliance> reliances_;
  Timer timer_;
};

}  // namespace th::replica
