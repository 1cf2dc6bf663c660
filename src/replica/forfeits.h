#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "env/loop.h"

namespace th::replica {

// Which members a group without a quorum may go on without. That shuts their disks out for good, so the operator's word
// is not enough: every node must also have called them in vain. See Replicas::set_given_up().
//
// Let A be cut off from B and C, which are declared lost by mistake. A gives them up, but before it goes on it asks all
// nodes, and names B and C. A gateway that is asked calls both, hears them, and tells A so in place of an answer.
class Forfeits {
 public:
  void set_word(std::vector<Member> recorded, std::vector<std::vector<Member>> declarations, std::vector<Member> named,
                Instant now);
  // Has them called for some seconds. A silence during which a member was not called starts again.
  void seek(const std::vector<Member>& members, Instant now);
  void hear(Member member, Instant now);
  // Another node has heard it. That is not passed on, or two nodes could keep a dead one alive.
  void hear_of(Member member, Instant now);
  // To be called at least once a heartbeat. Returns the members to call now.
  std::vector<Member> tick(Instant now, Duration heartbeat);
  // Whether what of() or declarations_for() gives may have changed since this was last asked.
  bool take_change() { return std::exchange(changed_, false); }

  std::vector<Member> of(GroupId group) const;
  std::vector<std::vector<Member>> declarations_for(GroupId group) const;
  // Both are for members that are sought.
  bool is_silent(Member member) const { return silences_.at(member).long_enough; }
  bool was_heard_lately(Member member, Instant now) const;

 private:
  struct Silence {
    Instant since;
    std::optional<Instant> sought_at;
    std::optional<Instant> heard_at;
    bool long_enough = false;
  };

  bool goes_by_named(GroupId group) const { return group == kCatalogGroup && !named_.empty(); }
  bool is_sought(const Silence& silence, Instant now) const;

  std::vector<Member> recorded_;
  std::vector<std::vector<Member>> declarations_;
  std::vector<Member> named_;
  std::map<Member, Silence> silences_;  // Of both lists, and of all that are sought.
  Duration needed_{};
  Instant ticked_at_;
  Instant call_at_;
  bool changed_ = false;
};

}  // namespace th::replica
