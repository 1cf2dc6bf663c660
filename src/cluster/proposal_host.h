#pragma once

#include <set>

#include "cluster/placement/governor.h"
#include "cluster/routing/catalog_copy.h"
#include "cluster/routing/detour.h"

namespace th::cluster {

// The leader's side of Proposer. Outcomes of one turn go back in one message a sender. Loop thread only.
class ProposalHost {
 public:
  ProposalHost(Context context, const Governor& governor);

 private:
  void on_propose(Way from, const Propose& message);
  void answer(Way to, Proposed::Entry entry) { answers_to(to).entries.push_back(std::move(entry)); }
  Proposed& answers_to(Way to);

  HostTime now() const { return {run_, context_.env.loop.now().time_since_epoch().count()}; }

  Context context_;
  const Governor& governor_;
  const std::uint64_t run_;
  std::set<std::pair<NodeId, std::uint64_t>> running_;  // Bounded by what Replicas takes.
  std::map<Way, Proposed> answers_;
};

}  // namespace th::cluster
