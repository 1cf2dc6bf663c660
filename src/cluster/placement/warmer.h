#pragma once

#include <deque>
#include <set>

#include "cluster/routing/catalog_copy.h"

namespace th::cluster {

// Fills this node's caches for groups that it is about to lead, with what their present leaders have in theirs. Loop
// thread only.
class Warmer {
 public:
  enum class Pace : std::uint8_t { gentle, quick };  // Gentle leaves most of a core to calls.

  explicit Warmer(Context context);

  // Begins on those of the groups that it has not begun on. Groups that are no longer named are forgotten.
  void warm(const std::set<GroupId>& groups, Pace pace);
  void add(Heats heats);
  bool working() const { return asking_ > 0 || !queue_.empty(); }
  // Whether it has work that is worth waiting for. It never has for long.
  bool busy() const;

 private:
  void ask(NodeId leader, const AskHeat& question);
  void warm_next();

  Context context_;
  std::set<GroupId> begun_;
  std::size_t asking_ = 0;
  std::deque<std::pair<GroupId, Bytes>> queue_;  // The first is being warmed.
  Instant working_since_;
  Pace pace_ = Pace::quick;
  Timer rest_;
};

}  // namespace th::cluster
