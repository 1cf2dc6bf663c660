#pragma once

#include "cluster/routing/catalog_copy.h"

namespace th::cluster {

// Notices that this node is cut off from the cluster. It sends nothing while the sweeps of the catalog's leader arrive,
// or most of its partitions have a leader. Otherwise it pings the catalog's replicas, and unless most answer, a
// sample of all hosts. Loop thread only.
class Contact {
 public:
  explicit Contact(Context context);

  bool cut_off() const { return cut_off_; }
  void note_sweep() { confirm(); }

 private:
  void confirm();
  void confirm_for(Duration span);
  void after(Duration delay, void (Contact::*step)());
  void ping_catalog();
  void ping_hosts();
  void give_up();
  void ping(const std::vector<NodeId>& nodes, std::size_t needed);

  Context context_;
  bool cut_off_ = false;
  Timer timer_;
};

}  // namespace th::cluster
