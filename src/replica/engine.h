#pragma once

#include "replica/disk_probe.h"
#include "replica/fences.h"
#include "replica/forfeits.h"
#include "replica/purger.h"
#include "replica/shipper.h"
#include "replica/snapshot_fetcher.h"
#include "replica/snapshot_server.h"
#include "replica/steward.h"

namespace th {

// What is behind Replicas: its parts, the messages that reach them, and the order in which they act at each heartbeat
// and at the end of each turn. Loop thread only.
struct Replicas::Parts {
  using Replica = replica::Replica;

  Parts(Env& node_env, Bus& node_bus, MakeMachine make_machine);
  Result<> open();

  Replica& create(GroupId group);
  replica::Room room(std::uint64_t more_result_bytes = 0) const {
    return store.waiting_for_room() ? replica::Room::no_catch_up : gauge.room(more_result_bytes);
  }
  void announce_condition();
  void hand_out_rosters();
  void note_alive(Member member);

  Env& env;
  replica::Groups groups;
  replica::Store store;
  replica::RoomGauge gauge;
  replica::DiskProbe disk_probe;
  replica::Peers peers;
  replica::Fences fences;
  replica::Shipper shipper;
  replica::Machines machines;
  replica::Checkpoints checkpoints;
  replica::SnapshotServer snapshot_server;
  replica::SnapshotFetcher snapshot_fetcher;
  replica::Purger purger;
  replica::Steward steward;

  bool willing = true;
  bool cold = false;
  std::vector<Member> lost;
  std::vector<Member> recorded_lost;  // Those of `lost` that the catalog lists.
  replica::Forfeits forfeits;
  Directory directory;
  std::deque<Fn<void(GroupId, LeaderHint)>> listeners;
  std::vector<Task> at_heartbeat;

 private:
  raft::Roster roster_of(GroupId group);
  void receive(NodeId from, replica::Batch batch);
  void receive(NodeId from, replica::Cargo cargo, Done<> done);
  void deliver(replica::Peer& from, std::string_view items, bool for_earlier_disk = false);
  void deliver(replica::Peer& from, replica::Item item);
  bool may_answer(NodeId asker, const raft::Question& question);
  bool admit(Member from, replica::Generation generation);
  void learn(Member member, replica::Generation generation);
  Replica* receive_while_absent(replica::Peer& from, const replica::Item& item);

  void end_turn();
  void review(Replica& replica);
  void carry_out_verdicts(Replica& replica);
  void announce(Replica& replica, LeaderHint hint);
  bool log_is_late() const;
  void tick();
  void beat(Instant now);
  void export_gauges();

  Bus& bus;
  Timer ticker;
  Instant tick_at;
  Instant beat_at;
  Instant thrifty_until = Instant::min();
  bool is_odd_beat = false;
  Instant gauges_at;
};

}  // namespace th
