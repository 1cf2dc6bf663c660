#pragma once

#include "replica/peers.h"
#include "replica/spares.h"
#include "replica/store.h"

namespace th::replica {

// The largest that fits in a message, beside the others that may share it.
std::uint64_t most_command_bytes(const Limits& limits);

// Sends each leader's entries to its followers. Loop thread only.
//
// A few cached entries ride in the turn's Batch. Anything larger, or evicted, goes as Cargo on the bulk lane, where it
// delays no heartbeat or fence. Each peer has a bounded amount of Cargo under way, whatever the number of groups.
// Spare followers get their entries with the next heartbeat.
class Shipper {
 public:
  Shipper(Env& env, Bus& bus, Groups& groups, Store& store, Peers& peers)
      : env_(env), bus_(bus), groups_(groups), store_(store), peers_(peers), spares_(env, groups, store, peers) {}

  // Sends a touched replica's messages and new entries.
  void ship(Replica& replica);
  // Up to where no live follower is likely to ask for the entries again.
  LogIndex shipped_through(Replica& replica);
  // Whether new rows or results could commit only on a follower whose disk is nearly full.
  bool quorum_is_full(Replica& replica);
  // Sends spare followers their entries, and probes those that are behind and have been left waiting.
  void tick();
  void end_turn();

 private:
  struct Dock {
    std::deque<GroupId> waiting;
    unsigned under_way = 0;
  };
  struct Parcel {
    Term term;
    raft::Append append;
    Run run;
  };

  bool accepts(Replica& replica, const raft::Follower& follower, const Peer& peer);
  bool is_stuck_on_large_entry(Replica& replica) const;
  bool is_light(const Replica& replica, const raft::Follower& follower, const Peer& peer) const;
  void ship_to(Replica& replica, raft::Follower& follower);
  std::vector<Parcel> pack(Member to, Dock& dock);
  void dispatch(Member to, std::vector<Parcel> parcels);
  void send(Member to, std::vector<Parcel> parcels);
  void end_cargo(Member to, const std::vector<GroupId>& held, bool delivered);

  Env& env_;
  Bus& bus_;
  Groups& groups_;
  Store& store_;
  Peers& peers_;
  Spares spares_;
  std::vector<GroupId> unsettled_;
  std::map<Member, Dock> docks_;
};

}  // namespace th::replica
