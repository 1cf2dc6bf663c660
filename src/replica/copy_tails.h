#pragma once

#include "replica/groups.h"

namespace th::replica {

// Has a leader keep the entries that follow a copy, its tail, until the follower that fetches the copy has
// them too. Loop thread only.
//
// Say a copy of entry 100 takes a minute, and a purge meanwhile drops the log up to entry 150. Without entries 101 to
// 150 the follower would need another copy, and so on for as long as purges come. A purge does not wait for the log's
// files, so they stay in memory too, where all tails together get half of Limits::cached_entry_bytes. A load writes
// more than that, and its tail then lives on in the files alone.
class CopyTails {
 public:
  CopyTails(Env& env, Groups& groups) : env_(env), groups_(groups) {}

  // Call it before the copy is made. It does nothing unless the reader follows this replica.
  void begin(Replica& replica, NodeId reader);
  // The copy was made or has failed, or a part of it was read. A tail ends if neither this nor its follower moves on.
  void prolong(GroupId group, NodeId reader);
  void tick();

 private:
  using Key = std::pair<GroupId, NodeId>;
  struct Tail {
    std::shared_ptr<Replica> replica;
    Member follower;
    LogIndex after;
    Instant abandoned_at = Instant::max();
    bool is_in_memory = true;
  };

  // Returns whether the tail is still of use.
  bool advance(Tail& tail) const;
  void fit_in_memory();
  void tell(Replica& replica);

  Env& env_;
  Groups& groups_;
  std::map<Key, Tail> tails_;
};

}  // namespace th::replica
