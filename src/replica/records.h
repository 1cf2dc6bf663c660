#pragma once

#include <variant>

#include "raft/messages.h"
#include "replica/generations.h"
#include "replica/state_machine.h"

// What Replicas keeps in the node's log. See docs/internals/formats/replica-records.md.
namespace th::replica {

inline constexpr std::uint32_t kRecordFormat = 5;

// What is left of a replica that was removed. If the group comes back, its promises start from here.
struct Tombstone {
  GroupId group;
  raft::HardState state;
  raft::Configuration removed_by;
};

struct NodeRecord {
  std::uint32_t format = kRecordFormat;
  Incarnation incarnation;
  // The disk has booted without proof, so it may have lost whole replicas, and each new one starts in doubt.
  bool was_unproven = false;
  std::vector<Tombstone> tombstones;
  Epoch epoch;  // When it was written. It stands for the stamps of the entries that are cut from the log.
};

struct StateRecord {
  GroupId group;
  raft::HardState state;
};

// Replaces the group's entries from `index` on.
struct EntryRecord {
  GroupId group;
  LogIndex index;
  std::uint64_t uncommitted = 0;  // How far the commit index was behind `index`.
  raft::EntryView entry;
};

// A checkpoint and its place in the group's log.
struct Base {
  raft::Position position;
  raft::Configuration configuration;
  Checkpoint checkpoint;
  bool given_up = false;  // The disk had no room for the checkpoint, so the replica has only its log.
};

// Replaces all that went before, except the entries after the base if `keeps_entries`.
struct BaseRecord {
  GroupId group;
  raft::HardState state;
  Base base;
  bool keeps_entries = false;
  Epoch epoch;  // When it was written. It stands for the stamps of the entries in a peer's checkpoint.
};

// Replaces the generations of the members that it names.
struct GenerationRecord {
  Generations generations;
};

using Record = std::variant<NodeRecord, StateRecord, EntryRecord, BaseRecord, Tombstone, GenerationRecord>;

}  // namespace th::replica
