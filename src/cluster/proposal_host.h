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
  struct Arrival {
    Way from;
    std::uint64_t id = 0;
    GroupId group;
    Bytes command;
    bool from_reserve = false;
    std::int64_t deadline_us = 0;
    Duration ride{};
  };

  void on_propose(Way from, const Propose& message);
  void weigh(Arrival arrival);
  void weigh_on_followers(GroupId group, std::uint64_t rows, Done<> done);
  void propose(Arrival arrival);
  void conclude(Way to, Proposed::Entry entry, Duration ride = {});
  Proposed& answers_to(Way to, Duration ride = {});

  HostTime now() const { return {run_, context_.env.loop.now().time_since_epoch().count()}; }

  Context context_;
  const Governor& governor_;
  const std::uint64_t run_;
  std::set<std::pair<NodeId, std::uint64_t>> running_;  // Bounded by what Replicas takes.
  std::map<std::pair<Way, Duration>, Proposed> answers_;
};

}  // namespace th::cluster
