#pragma once

#include "cluster/membership/enrolment.h"

namespace th::cluster {

// Carries news to many nodes and brings back a beat from each that answers, after it has caught up with the sender's
// catalog. A large cluster is swept through about sqrt(N) relays, so no node talks to all. Loop thread only.
class Sweeper {
 public:
  using Beats = std::vector<Beat>;
  // Takes in the news, and says how this node is.
  using Listener = Fn<Beat(const News&)>;

  Sweeper(Context context, Enrolment& enrolment, Listener listener);

  // Fills in the news's stamp. Ends within two seconds.
  void sweep(News news, const std::vector<NodeId>& nodes, Fn<void(Beats)> done);
  // Brings the nodes up to this one's catalog. Those that it cannot reach are tried through two that it can.
  // Gives those that did not confirm it.
  void spread(const std::vector<NodeId>& nodes, Fn<void(std::vector<NodeId>)> done);
  // Asks the `sought` nodes for a beat, directly and through each other node. Ends within two seconds.
  void seek(const std::vector<NodeId>& sought, Fn<void(Beats)> done);
  // The nodes that the last sweep reached only through a third.
  std::vector<NodeId> detoured() const { return {detoured_.begin(), detoured_.end()}; }

 private:
  struct Round;

  NodeId choose_bridge(std::vector<NodeId> nodes);
  void visit(const std::shared_ptr<Round>& round, NodeId node, std::vector<NodeId> onward);
  void serve(NodeId from, Sweep sweep, Done<Swept> reply);
  void catch_up(NodeId from, std::uint64_t version, Task done);

  Context context_;
  Enrolment& enrolment_;
  Listener listener_;
  std::set<NodeId> silent_;  // In the last sweep that included them, unless through the bridge.
  std::set<NodeId> detoured_;
  NodeId bridge_;
};

}  // namespace th::cluster
