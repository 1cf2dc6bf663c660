#pragma once

#include "base/level.h"
#include "raft/messages.h"
#include "replica/generations.h"
#include "replica/room.h"
#include "replica/state_machine.h"
#include "wire/bus.h"

namespace th::replica {

// One Raft message. Batch and Cargo hold any number of them, encoded end to end.
struct Item {
  GroupId group;
  Term term;
  raft::Body body;
  // All that the sender knows, with an Answer or an Append that changes the members. So a voter that is new, or has
  // lost its records, knows what the others do.
  Generations generations;
};

// "I lead this group in this term, and you are a member."
struct Claim {
  GroupId group;
  Term term;
  auto operator<=>(const Claim&) const = default;
};

// What the sender says, at the time of sending, of the last Batch that it had from the receiver.
struct Echo {
  std::uint64_t run = 0;
  std::uint64_t round = 0;
  std::uint64_t claims_version = 0;
  // It confirms all the claims of that version but these. Each has the higher term that it knows, or none if its
  // replica is absent or in doubt.
  std::vector<Claim> dissent;
};

// How often heartbeats go from the sender, and may come to it.
struct Pace {
  bool takes_half = false;  // It waits so long for a silent peer that every other heartbeat will do.
  bool gives_half = false;  // The receiver has said so, and the next may be left out.

  bool operator==(const Pace&) const = default;
};

// All that one node says to another in one turn. Every Batch is also a heartbeat and a fence round.
struct Batch {
  static constexpr MessageKind kKind{100, Lane::consensus};
  Incarnation from;
  Incarnation to;
  Generation generation;    // The sender's.
  std::uint64_t run = 0;    // Random, and new for each process.
  std::uint64_t round = 0;  // Counts up within the run.
  bool wants_echo = false;
  bool unwilling = false;  // To lead.
  bool cold = false;       // See Replicas::set_cold().
  bool is_late = false;    // See Nerves.
  Room room = Room::ample;
  std::uint64_t claims_version = 0;
  std::optional<std::vector<Claim>> claims;  // Sorted. Sent only until the version is echoed.
  Echo echo;
  std::string_view items;
  Since<4, Pace> pace;
};

// Appends too large to go before heartbeats and fences. The reply only makes room for the next.
struct Cargo {
  static constexpr MessageKind kKind{101, Lane::bulk};
  using Reply = void;
  Incarnation from;
  Incarnation to;
  Generation generation;
  std::string_view items;
};

// Answers a Batch or Cargo that was ignored, as its sender is known to have had a higher generation.
struct Outdated {
  static constexpr MessageKind kKind{105, Lane::consensus};
  Incarnation to;
  Generation known;
};

// Takes the place of an answer to a rescue's question: the sender hears these members, which the asker would give up.
struct StillHeard {
  static constexpr MessageKind kKind{106, Lane::consensus};
  std::vector<Member> members;
};

// Asks any healthy replica for a fresh checkpoint, whose files it then keeps open.
struct OpenSnapshot {
  static constexpr MessageKind kKind{102, Lane::bulk};
  struct Reply {
    std::uint64_t handle = 0;
    Term term;
    raft::Position position;
    raft::Configuration configuration;
    Checkpoint checkpoint;
    Generations generations;
  };
  GroupId group;
  LogIndex at_least;
  // The random id of the backup that reads it. Absent for a node's own copy.
  std::optional<std::uint64_t> backup;
  Bytes holding;  // See StateMachine::holding().
};

// Asks whether the receiver's replica is sound, and in no danger of deleting its own blocks to make room for a copy.
struct AskIfKept {
  static constexpr MessageKind kKind{120, Lane::consensus};
  using Reply = bool;
  GroupId group;
  LogIndex through;
};

struct ReadSnapshot {
  static constexpr MessageKind kKind{103, Lane::bulk};
  using Reply = Bytes;  // One chunk.
  std::uint64_t handle = 0;
  std::uint32_t file = 0;
  std::uint64_t offset = 0;
  std::uint64_t most_bytes = UINT64_MAX;
};

struct CloseSnapshot {
  static constexpr MessageKind kKind{104, Lane::bulk};
  std::uint64_t handle = 0;
  std::optional<std::uint32_t> bad_file;  // It arrived with the wrong checksum, so the sender should check its own.
};

}  // namespace th::replica
