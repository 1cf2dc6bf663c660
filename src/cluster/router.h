#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/catalog_copy.h"
#include "cluster/proposer.h"

namespace th {

// This node's guess at each group's leader. A wrong guess costs time only. Loop thread only.
//
// A new leader tells the coordinators, and whoever asked it about any group in the last second. So a node that doubts
// a group hears of the election one message after it ends, without polling.
class Router {
 public:
  explicit Router(cluster::Context context);

  // Constant time. Always names a node for a group of a formed cluster.
  NodeId leader(GroupId group) const { return hint(group).leader; }
  // The term is zero while the guess comes from the placement alone.
  LeaderHint hint(GroupId group) const { return group.value < guesses_.size() ? guesses_[group.value] : LeaderHint{}; }

  // Passes on what a node said of the group. A hint of an older term is ignored.
  void learn(GroupId group, LeaderHint hint);
  // The guess refused, broke or is silent. For the next moment, keeps asking the group's replicas who leads. Cheap to
  // repeat: questions are batched by node and paced.
  void doubt(GroupId group);
  // Called at the end of a turn in which some guess changed.
  void on_change(Task listener) { listeners_.push_back(std::move(listener)); }

 private:
  void follow_catalog();
  void changed();
  void ask(const std::vector<GroupId>& groups);
  void ask_again();
  void answer(NodeId from, const cluster::WhoLeads& question);
  void on_local_change(GroupId group, LeaderHint hint);
  void announce();

  cluster::Context context_;
  std::vector<LeaderHint> guesses_;  // By GroupId.
  std::vector<Task> listeners_;
  bool change_pending_ = false;

  std::map<GroupId, Instant> doubted_until_;
  std::vector<GroupId> newly_doubted_;
  Timer ask_timer_;

  std::set<NodeId> coordinators_;
  std::map<NodeId, Instant> watching_until_;
  cluster::Leaders won_;
  Timer announce_timer_;
};

}  // namespace th
