#pragma once

#include <deque>
#include <set>

#include "cluster/catalog_copy.h"

namespace th::cluster {

// Fills this node's caches for groups that it is about to lead, with what their present leaders have in theirs. Loop
// thread only.
class Warmer {
 public:
  explicit Warmer(Context context);

  // Begins on those of the groups that it has not begun on. Groups that are no longer named are forgotten.
  void warm(const std::set<GroupId>& groups);
  // Whether it has work that is worth waiting for. It never has for long.
  bool busy() const;

 private:
  bool working() const { return asking_ > 0 || !queue_.empty(); }
  void ask(NodeId leader, const AskHeat& question);
  void warm_next();

  Context context_;
  std::set<GroupId> begun_;
  std::size_t asking_ = 0;
  std::deque<std::pair<GroupId, Bytes>> queue_;  // The first is being warmed.
  Instant working_since_;
};

}  // namespace th::cluster
