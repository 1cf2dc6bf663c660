#pragma once

#include "cluster/cluster.h"

namespace th {

// Asks a running node whether the cluster can do without the sender's disk, whose log cannot be read.
struct AskIfSpare {
  static constexpr MessageKind kKind{290, Lane::calls};
  using Reply = bool;
};

// Whether, in each of these groups, a leader serves and a majority of the voters are sound without this node.
bool others_hold(const ClusterReport& report, NodeId node, GroupId first, GroupId end);

// Gives up files of this node, but only once the other nodes have shown that they hold every group. An error of reading
// may pass, and may strike all nodes at once, so it is never reason enough. Loop thread only.
//
// It sets aside a result store with a bad sector, whose groups then copy from their peers. It deletes what was set
// aside, and the results of groups that have left while the log was lost. And it answers AskIfSpare for a node that
// cannot read its log.
class Caretaker {
 public:
  Caretaker(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster);

  // While this is true, no peer counts on this node's results. So of nodes that all have bad sectors, none gives up.
  bool doubts_results() const { return giving_up_ || env_.key_values.is_suspect(); }

 private:
  struct Leftovers {
    std::vector<std::string> names;  // Of what was set aside.
    bool stray_results = false;
    bool operator==(const Leftovers&) const = default;
  };

  void watch_results();
  void judge_results(bool unreadable);
  void give_up_results();
  // Returns a job that has each result group find out whether the store still holds it.
  Task roll_call() const;

  bool is_removed() const;
  void await_look(Instant last);
  void watch_set_aside();
  void judge_set_aside(Leftovers found);
  bool needs_nothing_set_aside(const ClusterReport& report) const;

  Env& env_;
  Replicas& replicas_;
  Cluster& cluster_;
  Timer results_timer_;
  Timer set_aside_timer_;
  unsigned failed_reads_ = 0;   // In a row.
  std::uint64_t removals_ = 0;  // KeyValueStore::removals() at the last look.
  bool giving_up_ = false;
  Leftovers needless_;  // At the last look.
};

}  // namespace th
