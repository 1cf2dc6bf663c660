#pragma once

#include <set>

#include "cluster/routing/catalog_copy.h"
#include "cluster/routing/options.h"

namespace th::cluster {

// How a node comes by its cluster. Until it has one, it announces itself to the seeds, and adopts the first genesis
// that it is given. It founds the groups that the genesis gives to its present incarnation. Loop thread only.
class Enrolment {
 public:
  Enrolment(Context context, ClusterOptions options);
  // Blocks.
  Result<> load();

  // Null until the node has a cluster, and if the file was damaged.
  const std::shared_ptr<const Catalog>& genesis() const { return genesis_; }
  // The seeds that have answered so far.
  std::vector<NodeId> seeds() const;
  // Looks up the seeds' ids and addresses again. A node that has a cluster also asks them where the catalog's replicas
  // are now: if those have new addresses, they cannot find each other, and so cannot record the addresses.
  void greet_seeds();
  // Succeeds if this node has a cluster afterwards.
  void announce_to(NodeId node, Done<> done);

 private:
  struct Announced {
    Candidate candidate;
    Instant at;
  };

  Candidate self() const { return {context_.replicas.self(), options_.profile}; }
  void keep_announcing(Duration gap);
  void greet(const std::string& address);
  void locate_through(NodeId seed, Done<> done);
  Locate::Reply note_address(NodeId node, std::string address);
  Welcome welcome(Candidate candidate);
  std::vector<Candidate> roster();
  Result<std::optional<Candidate>> claim(ClusterId attempt);
  void adopt(Welcome welcome, Done<> done);
  void found_groups();

  Context context_;
  ClusterOptions options_;
  std::shared_ptr<const Catalog> genesis_;
  std::map<std::string, NodeId> seed_ids_;
  std::set<std::string> resolving_;
  std::set<std::string> greeting_;
  std::map<NodeId, std::pair<std::string, Instant>> located_;
  std::map<NodeId, Announced> announced_;
  ClusterId claim_;
  bool adopting_ = false;
  Timer timer_;
};

}  // namespace th::cluster
