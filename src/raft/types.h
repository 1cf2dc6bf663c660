#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace th {

// Two voters that share one seat while one replaces the other. The seat agrees only if both do.
//
// So {a1 and a2, b, c} decides by a majority of {a1, b, c} that is also one of {a2, b, c}. That is Raft's joint
// consensus, and b and c suffice if the zone of a1 and a2 fails.
struct Swap {
  Member leaving;
  Member coming;
  bool operator==(const Swap&) const = default;
};

// An election of an only voter that may be on an old disk. See raft/reigns.h.
struct Reign {
  LogIndex index;  // Of its first entry.
  std::uint64_t nonce = 0;
  bool operator==(const Reign&) const = default;
};
using Reigns = std::vector<Reign>;

struct Membership {
  std::vector<Member> voters;
  std::vector<Member> learners;
  std::optional<Swap> swap;  // Only with an odd number of seats.
  Reigns reigns;             // The latest, oldest first. Raft carries them from each membership to the next.

  // The same members in the same places, whatever their past.
  bool operator==(const Membership& other) const {
    return voters == other.voters && learners == other.learners && swap == other.swap;
  }

  bool has_voter(Member member) const { return std::ranges::count(voters, member) != 0; }
  bool has(Member member) const { return has_voter(member) || std::ranges::count(learners, member) != 0; }
  // Any this many voters are a quorum. During a swap, some smaller sets are too.
  std::size_t majority() const { return voters.size() / 2 + 1; }

  // Calls `take` for each seat, with the least that `value_of` gives for its voters.
  template <class ValueOf, class Take>
  void for_each_seat(ValueOf value_of, Take take) const {
    for (const Member voter : voters) {
      if (swap && voter == swap->coming) continue;
      const auto value = value_of(voter);
      take(swap && voter == swap->leaving ? std::min(value, value_of(swap->coming)) : value);
    }
  }

  template <class Test>
  bool is_quorum(Test agrees) const {
    int lead = 0;
    for_each_seat(agrees, [&](bool agreed) { lead += agreed ? 1 : -1; });
    return lead > 0;
  }

  std::vector<Member> all() const {
    std::vector<Member> members = voters;
    members.insert(members.end(), learners.begin(), learners.end());
    return members;
  }
};

namespace raft {

constexpr LogIndex before(LogIndex index) { return LogIndex(index.value - 1); }

// An entry's identity. The order is Raft's "more up to date".
struct Position {
  Term term;
  LogIndex index;
  auto operator<=>(const Position&) const = default;
};

// A membership and the entry that set it.
struct Configuration {
  LogIndex index;
  Membership members;
};

// What a replica must remember besides its log.
struct HardState {
  Term term;
  Member vote;
  bool in_doubt = false;   // The disk may have lost promises. See Doubt.
  Position floor;          // The replica may once have held this much, so it votes for no log behind it.
  Configuration left_by;   // The configuration that last removed this member, if it has come back since.
  bool set_aside = false;  // A leader contradicted its committed entries, so it stays in doubt for good.
};

// What is known of a group from outside its log, which may be an old one.
struct Roster {
  bool heard = true;             // The rest does not come from this node's disk alone.
  std::vector<Member> holders;   // Where the catalog places the group.
  std::vector<Member> everyone;  // All the nodes that might hold it.
  std::vector<Member> lost;      // Gone for good, on the operator's word. No doubt waits for them.
  std::vector<Member> given_up;  // Those of them without which the group may go on, though no quorum is left.
  std::vector<std::vector<Member>> declarations;  // What single commands of the operator have declared lost.
  std::vector<Member> replaced;                   // The earlier disks of the holders' nodes, oldest first.
  // Whether these voters are so few that all may be on old disks, and nothing has vouched for this one. May be null.
  std::function<bool(const std::vector<Member>&)> are_too_few;

  bool is_stranger(Member member) const { return !holders.empty() && std::ranges::count(holders, member) == 0; }
  bool is_lost(Member member) const { return std::ranges::count(lost, member) != 0; }
  bool is_given_up(Member member) const { return std::ranges::count(given_up, member) != 0; }
};

}  // namespace raft
}  // namespace th
