#pragma once

#include <memory>

#include "catalog/changes.h"
#include "cluster/router.h"
#include "replica/replicas.h"

namespace th {

struct ClusterOptions {
  NodeProfile profile;
  std::vector<std::string> seeds;  // Peer addresses of a few nodes.
};

// Forms a cluster, once, from the nodes that have found this one through the seeds.
struct Formation {
  std::uint32_t nodes = 0;  // How many to wait for.
  std::uint32_t partitions = 0;
  std::uint32_t replicas = 3;
  Digest admin_token{};  // The hash of the first token of the principal "admin".
};

struct GroupReport {
  LeaderHint hint;  // No leader if none is known.
  std::vector<NodeId> replicas;
  std::vector<NodeId> lagging;
  std::vector<NodeId> awaited;
  std::uint64_t rows = 0;
  std::uint64_t size_bytes = 0;
};

struct NodeReport {
  NodeId id;
  bool reachable = false;
  bool ready = false;
  std::uint64_t free_bytes = 0;
};

struct ClusterReport {
  std::vector<NodeReport> nodes;
  std::vector<GroupReport> groups;  // By GroupId.
};

// The state machine of kCatalogGroup.
std::shared_ptr<StateMachine> make_catalog_machine(Env& env, const std::string& folder);

// This node's membership of the cluster: forming and joining it, a copy of the catalog, and keeping replicas and
// leaders where the catalog wants them. Loop thread only, though a Catalog may be handed to any.
class Cluster {
 public:
  // Blocks while it reads the stored copy of the catalog. Never waits for another node.
  static Result<std::unique_ptr<Cluster>> open(Env& env, Bus& bus, Replicas& replicas, ClusterOptions options);

  void form(const Formation& formation, Done<> done);

  // Never null.
  const std::shared_ptr<const Catalog>& catalog() const;
  void on_catalog(Task listener);
  // Brings the copy up to all that was committed before now, for a name or token that it lacks. Concurrent refreshes
  // share their work. Fails with a retryable error after `timeout`.
  void refresh(Duration timeout, Done<> done);
  // Succeeds once the change is committed, has reached the reachable nodes, this one included, and for a table is in
  // every partition's log. It applies at most once.
  void change(CatalogChange change, Done<> done);

  Router& router();
  Proposer& proposer();

  // Whether this node has joined and its replicas have caught up.
  bool ready() const;
  // Whether the live artifacts are loaded. A node avoids leading until they are.
  void set_warm(bool warm);
  // Hands over every leadership before a stop, and calls `done` within a few seconds.
  void step_aside(Task done);

  // Asks the nodes how they are.
  void report(Fn<void(ClusterReport)> done);
};

}  // namespace th
