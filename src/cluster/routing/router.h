#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/routing/catalog_copy.h"
#include "cluster/routing/detour.h"
#include "cluster/routing/proposer.h"

namespace th {

// This node's guess at each group's leader. A wrong guess costs time only. Loop thread only.
//
// A new leader tells the coordinators, and whoever asked it about any group in the last second. So a node that doubts
// a group hears of the election one message after it ends, without polling.
//
// A doubted leader that stays silent while a follower still names it is taken to be cut off from this node alone. The
// way to it then goes through that follower, until the leader is heard again. Where a group has no follower to ask, it
// goes through any node that is up.
class Router {
 public:
  explicit Router(cluster::Context context);

  // Constant time. Always names a node for a group of a formed cluster.
  NodeId leader(GroupId group) const { return hint(group).leader; }
  // The term is zero while the guess comes from the placement alone.
  LeaderHint hint(GroupId group) const { return group.value < guesses_.size() ? guesses_[group.value] : LeaderHint{}; }
  // The way to that leader. One through a third node keeps the group in doubt, so that the link is tried again.
  Way way(GroupId group);
  // Whether any way goes through a third node.
  bool has_detours() const;
  // By group, for partitions only. Empty unless that is the latest catalog.
  std::span<const NodeId> preferred_leaders(const Catalog& catalog) const;

  // Whether some partitions have new leaders, and others are about to follow. That never holds for long.
  bool leaders_are_changing() const { return !changing_.empty() && context_.env.loop.now() < changing_until_; }

  // Whether hosts lead so many partitions that they keep a copy of recent rows, which belongs to their exact set.
  bool hosts_keep_sets() const { return hosts_keep_sets_; }

  // As Bus::ask(), to the group's leader. While that is silent the group is in doubt, and if the way then changes, the
  // request fails at once, so that it can be sent again.
  template <class Request>
  void ask_leader(GroupId group, const Request& request, Duration timeout, Done<typename Request::Reply> done) {
    using Reply = Request::Reply;
    const auto asked = std::make_shared<Asked>(group, way(group));
    const auto finish = std::make_shared<Done<Reply>>(std::move(done));
    asked->ticket = detour::ask(context_.bus, asked->way, request, timeout, [this, asked, finish](Result<Reply> reply) {
      context_.env.loop.cancel_timer(asked->timer);
      if (reply) note_answer(asked->way);
      (*finish)(std::move(reply));
    });
    watch(asked, [finish] { (*finish)(fail(Code::unavailable, "no_leader", "the way to the leader has changed")); });
  }

  // Whether a follower has just said that this silent node still leads.
  bool was_vouched_for(NodeId leader) const;
  // Something came back along this way.
  void note_answer(Way way);
  // Passes on what a node said of the group. A hint of an older term is ignored.
  void learn(GroupId group, LeaderHint hint);
  // The guess refused, broke or is silent. For the next moment, keeps asking the group's replicas who leads. Cheap to
  // repeat: questions are batched by node and paced.
  void doubt(GroupId group);
  // Called at the end of a turn in which some guess or way changed.
  void on_change(Task listener) { listeners_.push_back(std::move(listener)); }

 private:
  // Of a leader that was asked and has not answered since.
  struct Silence {
    Instant since;
    NodeId via;
    Instant vouched_at;
  };

  struct Asked {
    GroupId group;
    Way way;
    Bus::Ticket ticket = 0;
    Loop::TimerId timer = 0;
  };

  void watch(const std::shared_ptr<Asked>& asked, Task on_new_way);
  void follow_catalog();
  void note_planned_change(GroupId group);
  void expect_fellows(GroupId group, NodeId last_leader);
  void changed();
  void ask(const std::vector<GroupId>& groups);
  void ask_again();
  void note_vouch(NodeId leader, NodeId follower);
  void guess_detour(NodeId leader);
  void answer(NodeId from, const cluster::WhoLeads& question);
  void on_local_change(GroupId group, LeaderHint hint);
  void announce();

  cluster::Context context_;
  std::vector<LeaderHint> guesses_;  // By GroupId.
  std::vector<Task> listeners_;
  bool change_pending_ = false;

  std::uint64_t catalog_version_ = 0;
  std::vector<NodeId> preferred_;  // By GroupId, in that catalog.
  std::set<GroupId> changing_;     // Their planned leaders have not been heard of yet.
  Instant changing_until_;
  bool hosts_keep_sets_ = false;

  std::map<GroupId, Instant> doubted_until_;
  std::vector<GroupId> newly_doubted_;
  std::map<NodeId, Silence> silent_;
  Timer ask_timer_;

  std::set<NodeId> coordinators_;
  std::map<NodeId, Instant> watching_until_;
  cluster::Leaders won_;
  Timer announce_timer_;
};

}  // namespace th
