#pragma once

#include <set>

#include "cluster/catalog_copy.h"
#include "cluster/detour.h"

namespace th::cluster {

// The leader's side of Proposer. Outcomes of one turn go back in one message a sender. Loop thread only.
class ProposalHost {
 public:
  explicit ProposalHost(Context context);

 private:
  void on_propose(Way from, const Propose& message);
  void answer(Way to, Proposed::Entry entry);

  Context context_;
  std::set<std::pair<NodeId, std::uint64_t>> running_;  // Bounded by what Replicas takes.
  std::map<Way, Proposed> answers_;
};

}  // namespace th::cluster
