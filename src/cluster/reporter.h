#pragma once

#include "cluster/ask_all.h"
#include "cluster/joiner.h"
#include "cluster/load_meter.h"
#include "cluster/steward.h"

namespace th::cluster {

// Says how this node is, and asks all the others when an operator wants to know. Loop thread only.
class Reporter {
 public:
  Reporter(Context context, const Joiner& joiner, Steward& steward, const LoadMeter& meter);

  bool ready();
  void set_stocked(bool stocked) { stocked_ = stocked; }
  // Callers that arrive while the nodes are being asked share the next round.
  void report(Fn<void(ClusterReport)> done);
  void on_inspection(Fn<void(NodeReport&)> fill_in) { fill_in_ = std::move(fill_in); }

 private:
  void measure_disk();
  Inspection inspect();
  void ask_nodes();
  void ask_again(Replies<Inspect> first);
  void deliver(const ClusterReport& report);
  ClusterReport assemble(const Replies<Inspect>& inspections) const;

  Context context_;
  const Joiner& joiner_;
  Steward& steward_;
  const LoadMeter& meter_;
  bool caught_up_ = false;  // It stays true, so that an election does not take the node out of a load balancer.
  std::uint64_t free_bytes_ = 0;
  std::vector<Fn<void(ClusterReport)>> waiting_;
  std::vector<Fn<void(ClusterReport)>> served_;  // By the round under way.
  Fn<void(NodeReport&)> fill_in_;
  bool asking_ = false;
  bool stocked_ = true;
  Timer disk_timer_;
};

}  // namespace th::cluster
