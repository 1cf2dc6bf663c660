#pragma once

#include "cluster/routing/catalog_copy.h"

namespace th::cluster {

// Whether the group has so few disks, by the catalog or among its `voters`, that all of them may be old copies.
//
// Node A is alone, and its folder is copied. B and C join, and later A is put back to the copy while they are down. A
// then sees just what it would if the cluster had never grown. So does the last disk after a rescue.
bool has_too_few_disks(const Catalog& catalog, GroupId group, const std::vector<Member>& voters);

// Keeps the replicas of such groups in doubt until something other than their disks shows that this node's catalog is
// no old one: a leader of the catalog, or the operator. Loop thread only.
class Voucher {
 public:
  // A node that is `standalone` has never had a peer, so it needs neither.
  Voucher(Context context, bool standalone, Task on_vouched);

  // The operator's word that the data folder is this node's latest.
  void vouch();
  bool holds_back(GroupId group, const std::vector<Member>& voters) const {
    return !vouched_ && has_too_few_disks(*context_.catalog, group, voters);
  }

 private:
  void watch();

  Context context_;
  Task on_vouched_;
  bool vouched_;
  Instant started_at_;
  Timer timer_;
};

}  // namespace th::cluster
