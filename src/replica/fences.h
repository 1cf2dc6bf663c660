#pragma once

#include <absl/container/inlined_vector.h>

#include <list>

#include "replica/peers.h"
#include "replica/replicas.h"

namespace th::replica {

// The quorum-round fence, for all of a node's groups at once. Loop thread only.
//
// A fence notes the next round, which no message has carried yet, and each group's term and read index. A group passes
// once it has applied that index and enough of its voters confirm its claim in an echo of that round or a later one.
// The read index covers what is in its Reach, and any entry whose sender has given up on it: see Deadlines.
// Which voters confirm which claims is worked out only when that changes, so a fence reads two short rows a group.
class Fences {
 public:
  Fences(Env& env, Groups& groups, Peers& peers) : env_(env), groups_(groups), peers_(peers), timer_(env.loop) {}

  void start(std::vector<GroupId> groups, Duration patience, Fn<void(std::vector<Fenced>)> done, Majority majority,
             Reach reach);
  const Bytes& testify(const Store& store);
  // Asks for the echoes that new fences need, and ends the fences that are decided.
  void end_turn();

 private:
  // For a group led here: the other voters that confirm its claim, those to ask first in front.
  struct Quorum {
    std::uint16_t needed = 0;
    bool swapping = false;                         // Fewer than `needed` may then do.
    absl::InlinedVector<std::uint16_t, 8> voters;  // Indexes of `voters_`.
  };

  struct Voter {
    Peer* peer = nullptr;
    std::uint64_t wanted_round = 0;  // The newest round that a fence needs from it.
  };

  struct Pending {
    std::vector<GroupId> groups;
    std::vector<Fenced> outcomes;  // From `decided` on, they hold the term and the index that must be reached.
    std::size_t decided = 0;
    std::uint64_t round = 0;  // Zero needs no echo.
    Instant late_at;
    Instant deadline;
    Fn<void(std::vector<Fenced>)> done;
  };

  void refresh_quorums();
  std::uint16_t index_of(Peer& peer);
  void choose_first_voters(const std::vector<GroupId>& led);
  bool echoed(GroupId group, std::uint64_t round) const;
  bool decide(GroupId group, std::uint64_t round, Fenced& outcome) const;
  bool advance(Pending& fence, Instant now);
  void ask_everyone(const Pending& fence);
  Instant ask_wanted(Instant now);

  Env& env_;
  Groups& groups_;
  Peers& peers_;
  std::vector<Quorum> quorums_;  // By GroupId.
  std::vector<Voter> voters_;
  std::pair<std::uint64_t, std::uint64_t> quorums_version_;
  Bytes testimony_;
  std::pair<std::uint64_t, std::uint64_t> testimony_version_;
  std::list<Pending> pending_;
  bool echoes_wanted_ = false;
  Instant next_round_at_;
  Timer timer_;
  Instant timer_at_;
};

}  // namespace th::replica
