#pragma once

#include "cluster/cluster.h"
#include "shard/reuse_audit.h"

namespace th {

// Takes this host's proofs that a stage's mark is wrong to the catalog, where they hold for every host and outlive
// restarts. Loop thread only.
class Demotions {
 public:
  Demotions(Env& env, Cluster& cluster, ReuseAudit& audit);

  // Those of the catalog, and this host's that are still on their way there.
  std::vector<DemotedStage> all() const;

 private:
  std::vector<DemotedStage> unrecorded() const;
  void propose();

  Cluster& cluster_;
  const ReuseAudit& audit_;
  Timer again_;
};

}  // namespace th
