#pragma once

#include <set>

#include "cluster/membership/seed_memory.h"
#include "cluster/membership/voucher.h"
#include "cluster/routing/catalog_copy.h"
#include "cluster/routing/options.h"

namespace th::cluster {

// Tells the replicas what the catalog says of their groups. Loop thread only.
//
// After a start, this node's copy of the catalog may be as old as its replicas. So the copy counts as heard only once
// it has been merged with those of so many other nodes that not all can be on old disks, or of every seed and known
// node. If it shows a group so small that all its disks may be old, every seed must answer in any case, and
// that group also waits for the Voucher.
// It asks for plain copies: after a reboot of all nodes, the catalog has no leader until this is done.
class Inquirer {
 public:
  Inquirer(Context context, const ClusterOptions& options);

  void vouch() { voucher_.vouch(); }

 private:
  void tick();
  void warn_while_waiting();
  void learn_seeds();
  void ask_seed(const std::string& name);
  void note_seed(const std::string& name, NodeId node);
  void resolve_the_gone();
  void ask(NodeId node);
  bool matters(NodeId node) const;
  bool has_answered(const std::string& seed) const;
  bool has_heard_enough() const;
  void review();
  void publish();

  Context context_;
  SeedMemory memory_;
  Voucher voucher_;
  std::vector<std::string> seeds_;
  std::map<std::string, std::vector<std::string>> addresses_;  // Of the seeds, and of nodes that are gone.
  std::map<std::string, NodeId> nodes_;                        // At those addresses.
  std::set<std::string> resolving_;
  std::set<std::string> identifying_;
  std::set<NodeId> asking_;
  std::set<NodeId> answered_;
  std::set<NodeId> informants_;  // Those of them that have a catalog.
  // The catalog never drops a node, unless its own rescue takes it back. Such a node may still hold groups.
  std::map<NodeId, Incarnation> undismissed_;
  NodeId last_asked_;
  bool heard_ = false;
  Timer timer_;
  Timer warning_timer_;
};

}  // namespace th::cluster
