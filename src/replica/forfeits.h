#pragma once

#include <map>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "env/loop.h"

namespace th::replica {

// Which members a group without a quorum may go on without. That shuts their disks out for good, so the operator's word
// is not enough: this node must also have listened for them in vain. See Replicas::set_given_up().
class Forfeits {
 public:
  void set_word(std::vector<Member> recorded, std::vector<Member> named, Instant now);
  void hear(Member member, Instant now);
  // To be called at least once a heartbeat.
  void tick(Instant now, Duration heartbeat);
  // Whether what of() gives may have changed since this was last asked.
  bool take_change() { return std::exchange(changed_, false); }

  std::vector<Member> of(GroupId group) const;

 private:
  struct Silence {
    Instant since;
    bool long_enough = false;
  };

  std::vector<Member> recorded_;
  std::vector<Member> named_;
  std::map<Member, Silence> silences_;  // Of both lists.
  Instant ticked_at_;
  bool changed_ = false;
};

}  // namespace th::replica
