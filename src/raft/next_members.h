#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "raft/types.h"

namespace th::raft {

// What a leader knows of one member, or of itself.
struct Prospect {
  bool live = false;   // It follows the leader.
  bool ready = false;  // It also has about all that is committed.
  bool gone = false;   // It was declared lost, or its node is wanted on another disk.
  std::string_view zone;
};

struct NextMembers {
  Membership members;          // The present ones, if there is nothing to do yet.
  bool leader_in_way = false;  // The next step drops the leader, which must hand over first.
};

// One safe step from the present members towards the wanted voters.
//
// From {a1, b, c} to {a2, b, c}: a2 becomes a learner, then shares the seat of a1 once it is ready, and then has it
// alone. A newcomer takes the seat of a voter in its own zone if it can, so that no zone ever has two seats that it
// does not have at the start or at the end.
NextMembers next_members(const Membership& present, Member leader, const std::vector<Member>& wanted,
                         absl::FunctionRef<Prospect(Member)> prospect_of);

}  // namespace th::raft
