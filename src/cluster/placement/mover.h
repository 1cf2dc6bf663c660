#pragma once

#include <set>

#include "cluster/routing/catalog_copy.h"
#include "cluster/routing/refresher.h"

namespace th::cluster {

// The group's learners that the catalog wants, and takes to be running.
std::vector<Member> running_learners(const Catalog& catalog, const GroupStatus& status);

// Steers the groups that this node leads towards the voters that the catalog wants. Loop thread only.
class Mover {
 public:
  Mover(Context context, Refresher& refresher);

  // Call it only while the copy of the catalog is known to be recent: an old one would undo later moves.
  void tick();
  // Says which of the moving groups led here have arrived, and who votes in the others.
  void report(Beat& beat) const;

 private:
  struct Move {
    Instant began_at;
    Instant heard_at;  // When no running learner was last silent.
  };

  bool in_place(GroupId group) const;
  bool may_steer(GroupId group);
  void get_out_of_the_way(GroupId group);

  Context context_;
  Refresher& refresher_;
  bool refreshing_ = false;
  std::map<GroupId, Term> refreshed_in_;  // The term that was led here when the last refresh began.
  bool check_all_ = true;
  std::set<GroupId> unchecked_;
  std::map<GroupId, Move> started_;
};

}  // namespace th::cluster
