#pragma once

// Between the node that a call entered through and the leader of its result group.

#include <array>
#include <variant>
#include <vector>

#include "call/call.h"
#include "shard/run/protocol.h"
#include "wire/bus.h"

namespace th {

struct StartCall {
  CallRequest request;
  std::optional<CallKey> key;
  Forwarding forwarding;  // With a key it names the call only to its door.
  Since<3, Priority> priority;
};

// Asks for a stored result with one of its Pieces as the body.
struct ReadPiece {
  CallId id;
  std::uint32_t number = 0;
};

// The same for a large answer that is not stored. Its coordinator holds it until CancelCall or the deadline.
struct ReadHeld {
  Forwarding forwarding;
  std::uint32_t number = 0;
};

struct ToCoordinator {
  static constexpr MessageKind kKind{400, Lane::calls};
  // The outcome, or from a node that does not lead the group, who might.
  using Reply = std::variant<CallOutcome, LeaderHint>;

  GroupId group;
  std::int64_t time_left_us = 0;
  std::variant<StartCall, CallId, ReadPiece, ReadHeld> wish;  // An id asks for its stored result.
};

// No one waits for this call without a key any more. If the message is lost, it runs, or its answer is held,
// until its deadline at the latest.
struct CancelCall {
  static constexpr MessageKind kKind{410, Lane::calls};
  Forwarding forwarding;
};

// From a coordinator to the door: this call waits for a partition's leader, and so uses no CPU.
struct CallWaits {
  static constexpr MessageKind kKind{411, Lane::calls};
  Forwarding forwarding;
};

inline Error cancelled_call() { return {Code::bad_request, "cancelled", "the caller has stopped waiting"}; }

// From a door to the coordinators, which are the likeliest other doors: the marks of Repeats.
struct WaitingKeys {
  static constexpr MessageKind kKind{402, Lane::calls};
  std::vector<std::uint32_t> marks;
};

}  // namespace th
