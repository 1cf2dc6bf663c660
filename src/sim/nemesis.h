#pragma once

#include <set>

#include "sim/sweep.h"
#include "sim/testbed.h"

namespace th::sim {

// Makes random faults, and plays the supervisor and the operator. Each seed uses its own subset of the kinds, so that
// some runs press hard on a few.
//
// Crashes, power losses and cuts hit any number of nodes. Faults that destroy synced data stay within what P1 allows:
// they hit fewer than half of `replicas` nodes until the cluster has repaired itself, or its status says that it has.
class Nemesis {
 public:
  Nemesis(Testbed& bed, Counts& counts);

  void start();
  // Ends every fault. The supervisor and the operator go on.
  void stop();
  // Whether a drain or a loss is still being dealt with.
  bool busy() const { return !leaving_.empty(); }
  // Called when a client has just been told that a write is durable: the worst moment for some faults.
  void on_acknowledgement();
  // Removes some of the node's files of stored sums and of their menu, or gives them other bytes. It may be running.
  void spoil_sums(NodeId node);

 private:
  struct Kind {
    const char* name;
    void (Nemesis::*make)();
  };
  static std::vector<Kind> all_kinds();

  void strike();
  void supervise();
  NodeId victim();
  GroupId any_group();
  Duration any_span();
  // Up to more than a write's deadline and a lease on the tokens.
  Duration long_span() { return random_.between(5s, random_.one_of<Duration>({20s, 55s})); }
  // Runs `undo` after `span`, or at stop().
  void undo_after(Duration span, Task undo);
  void keep_down(NodeId node, Duration span);
  void draw_own_limits(NodeId node);

  // nemesis_network.cc
  void spoil_network();
  void cut_link();
  void isolate();
  void split();
  void reset_connections();
  void hold_messages();
  void strand_leader();
  void keep_in_the_dark();

  // nemesis_machines.cc
  void crash();
  void lose_power();
  void die_in_a_task();
  void black_out();
  void lose_zone();
  void black_out_at_acknowledgement() { black_out_armed_ = true; }
  void pause();
  void stay_away();
  void slow_down();
  void step_clock();
  void freeze_clock();
  void fill_disk();
  void fail_sync();
  bool may_destroy(NodeId node);
  void wipe();
  void start_without_disk();
  void start_under_wrong_ids();
  void roll_back();
  void restore_later(NodeId node, Duration delay);
  void restore(NodeId node, const fake::Disk::Image& image);
  void restore_any_copy();
  void roll_back_in_ambush();
  void ambush(const std::vector<NodeId>& voters, Task forget);
  void move_and_return();
  void flip_bit();
  void lose_part_of_disk();

  // nemesis_twin.cc
  struct Twins;
  void outdate_leader();
  void wake_original(Twins& twins);

  // nemesis_operator.cc
  void transfer_leadership();
  void restart_gracefully();
  void add_node();
  void drain();
  void drain_two();
  void lose_for_good();
  void drain_the_dead();
  void lose_newcomer();
  bool start_drain(NodeId node);
  void bury(NodeId node, const CatalogChange& change);
  void consult_status();
  void judge_status(const Reply& reply);
  void insist(NodeId node, CatalogChange change);
  void declare_former_disks_lost();
  void declare_retired_nodes_lost();

  Testbed& bed_;
  fake::Random& random_;
  Counts& counts_;
  std::vector<Kind> kinds_;
  Duration mean_gap_;
  bool stopped_ = false;
  bool black_out_armed_ = false;
  bool filtering_ = false;
  std::map<std::string, Bytes> earlier_files_;  // By path.
  bool one_away_ = false;
  bool limits_vary_;  // Each process gets limits of its own.
  std::uint64_t destructions_ = 0;
  std::map<NodeId, std::vector<fake::Disk::Image>> copies_;
  std::uint64_t last_undo_ = 0;
  std::map<std::uint64_t, Task> undos_;
  std::map<NodeId, Duration> down_until_;
  std::set<NodeId> destroyed_;  // Lost data that the cluster may not have repaired yet.
  std::set<NodeId> flipped_;    // May hold damage that it has not noticed.
  std::set<NodeId> leaving_;
  std::set<NodeId> awaited_;  // By a replica in doubt, when the operator last looked.
};

}  // namespace th::sim
