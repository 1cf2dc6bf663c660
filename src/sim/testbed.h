#pragma once

#include <map>
#include <optional>
#include <set>

#include "fake/world.h"
#include "node/node.h"
#include "sim/verdict.h"

namespace th::sim {

struct Shape {
  std::uint32_t nodes = 5;     // Numbered from 1.
  std::uint32_t gateways = 0;  // How many of them, from the first, hold no rows.
  std::uint32_t partitions = 4;
  std::uint32_t replicas = 3;
  std::uint32_t zones = 1;
  std::uint32_t founders = 0;  // If not zero, only so many form the cluster, and the others join it.
};

// What a client gets: nothing if the connection broke or it gave up.
using Reply = std::optional<HttpResponse>;

// Whole production nodes in a fake world. It checks, all along, that no term has two leaders.
class Testbed {
 public:
  Testbed(std::uint64_t seed, Shape shape);

  fake::World& world() { return world_; }
  fake::Random& random() { return world_.random(); }
  fake::Net& net() { return world_.net(); }
  fake::Host& host(NodeId id) { return world_.host(id); }
  // What every node finds, wherever it is told to keep an archive.
  fake::Disk& archive() { return archive_; }
  Verdict& verdict() { return verdict_; }
  const Shape& shape() const { return shape_; }

  Formation formation() const;
  // Boots all nodes, forms the cluster and runs until it is healthy. A failure is a violation.
  bool form();

  // The nodes that have not been retired.
  const std::vector<NodeId>& nodes() const { return ids_; }
  NodeId add_node();
  // Whether the catalog of some running node lists it.
  bool is_member(NodeId id);
  // Switches the node off for good.
  void retire(NodeId id);
  // Boots the node unless it runs or is retired. If its disk refuses, it stays down and the error is returned.
  Result<> start(NodeId id);
  // See fake::Host. Returns what lets the original go on.
  Task freeze_and_copy(NodeId id);
  // Null while the node is down.
  Node* node(NodeId id);

  // The program that the node's next process runs. At first, and for new nodes, it is the default.
  Release& release(NodeId id) { return releases_.try_emplace(id, default_release).first->second; }
  Release default_release = this_release();
  // Of a node that runs.
  Level level(NodeId id) { return running_.at(id).env->level; }
  Metrics& metrics(NodeId id) { return running_.at(id).env->metrics; }

  // Sends a request as the admin unless it has a token, and calls `done` once, later.
  void send(NodeId via, HttpRequest request, Duration patience, Fn<void(Reply)> done);
  // The same, running the world until then.
  Reply fetch(NodeId via, HttpRequest request, Duration patience = 60s);
  // How long the clocks of all nodes, retired ones too, have stood, added up.
  Duration time_lost();
  // Of all replies so far, and their times.
  std::uint64_t digest() const { return digest_; }

  // The running leader with the highest term, if any.
  NodeId leader(GroupId group);
  // Who was seen to lead in that term.
  NodeId leader_in(GroupId group, Term term) {
    return leaders_.contains({group, term}) ? leaders_[{group, term}] : NodeId{};
  }
  // The group's voters as its leader sees them, the leader first.
  std::vector<NodeId> voters(GroupId group);
  std::uint32_t group_count() const { return kFirstPartitionGroup + shape_.partitions; }
  // Nothing if every node is ready and every group has all its voters, on their present disks and caught up.
  std::optional<std::string> ailment();
  // A group with fewer than `replicas` voters on disks that still exist. Those of the `trusted` nodes count as
  // existing.
  std::optional<GroupId> group_short_of_a_disk(const std::set<NodeId>& trusted);
  bool run_until_healthy(Duration patience);
  // Logs each node's catalog, and what each replica of an ailing or moving group says of itself.
  void log_state();

 private:
  struct Running {
    Env* env = nullptr;
    Node* node = nullptr;
  };

  NodeOptions options_for(NodeId id);
  void watch_leaders(Node& node);
  std::optional<std::string> ailment(GroupId group);

  Verdict verdict_;
  Shape shape_;
  std::vector<NodeId> ids_;
  NodeId last_id_;
  std::map<NodeId, Running> running_;
  std::map<NodeId, Release> releases_;
  std::map<std::pair<GroupId, Term>, NodeId> leaders_;
  std::uint64_t digest_ = 0;
  fake::Disk archive_{0};
  fake::World world_;  // Last, so that the nodes end first.
};

}  // namespace th::sim
