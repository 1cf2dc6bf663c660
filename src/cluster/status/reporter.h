#pragma once

#include "cluster/membership/contact.h"
#include "cluster/membership/joiner.h"
#include "cluster/membership/lease.h"
#include "cluster/membership/restarts.h"
#include "cluster/placement/load_meter.h"
#include "cluster/placement/steward.h"
#include "cluster/status/survey.h"

namespace th::cluster {

// Says how this node is, and asks all the others when an operator wants to know. Loop thread only.
class Reporter {
 public:
  Reporter(Context context, const Joiner& joiner, Steward& steward, const LoadMeter& meter, const Lease& lease,
           const Contact& contact, const Restarts& restarts);

  bool ready();
  // Callers that arrive while the nodes are being asked share the next round.
  void report(Fn<void(ClusterReport)> done);
  void on_inspection(Fn<void(NodeReport&)> fill_in) { fill_in_ = std::move(fill_in); }

 private:
  // Of one replica, counted in looks and not in time, so that a pause of this process does not count against it.
  struct Progress {
    LogIndex applied;
    unsigned looks_stalled = 0;
    std::optional<unsigned> looks_since_caught_up;
  };

  void measure_disk();
  void watch_progress();
  Inspection inspect();
  ReplicaReport inspect(const GroupStatus& status);
  void ask_nodes();
  void ask_again(Inspections first, const std::vector<NodeId>& silent);
  void conclude(const Inspections& first, Inspections second, Inspections relayed);
  void deliver(const ClusterReport& report);

  Context context_;
  const Joiner& joiner_;
  Steward& steward_;
  const LoadMeter& meter_;
  const Lease& lease_;
  const Contact& contact_;
  const Restarts& restarts_;
  std::map<GroupId, Progress> progress_;
  bool awaits_repair_ = false;  // Some replica here is damaged, and another node leads its group.
  std::uint64_t free_bytes_ = 0;
  std::vector<Fn<void(ClusterReport)>> waiting_;
  std::vector<Fn<void(ClusterReport)>> served_;  // By the round under way.
  Fn<void(NodeReport&)> fill_in_;
  bool asking_ = false;
  Timer disk_timer_;
  Timer progress_timer_;
};

}  // namespace th::cluster
