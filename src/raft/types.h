#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"

namespace th {

struct Membership {
  std::vector<Member> voters;
  std::vector<Member> learners;
  bool operator==(const Membership&) const = default;

  bool has_voter(Member member) const { return std::ranges::count(voters, member) != 0; }
  bool has(Member member) const { return has_voter(member) || std::ranges::count(learners, member) != 0; }
  std::size_t majority() const { return voters.size() / 2 + 1; }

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
  bool in_doubt = false;  // The disk may have lost promises. See Doubt.
  Position floor;         // The replica may once have held this much, so it votes for no log behind it.
};

}  // namespace raft
}  // namespace th
