#pragma once

#include "cluster/membership/enrolment.h"
#include "cluster/routing/ask_all.h"

namespace th::cluster {

// Drives Cluster::form() on the node that was asked. Loop thread only.
//
// It gathers the announced nodes and claims each. If one has a cluster, that cluster stands. Otherwise it installs a
// genesis on the founder with the lowest id, and that write decides: a rival either claims that node first, and the
// install is refused, or finds it formed. Then it summons the other founders. Any step may be repeated, from any node.
class Founder {
 public:
  Founder(Context context, Enrolment& enrolment);

  void form(const Formation& formation, Done<> done);

 private:
  void attempt();
  void gathered(const Replies<Gather>& rosters);
  void claimed(ClusterId attempt, const Replies<Claim>& claims);
  void install(Catalog genesis);
  void summon();
  void follow(NodeId formed);
  void retry(std::string why);
  void finish(Result<> outcome);

  Context context_;
  Enrolment& enrolment_;
  Formation formation_;
  Instant deadline_;
  Done<> done_;
  Timer timer_;
};

}  // namespace th::cluster
