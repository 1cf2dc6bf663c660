#pragma once

#include <map>
#include <variant>

#include "partition/commands.h"
#include "replica/state_machine.h"

namespace th {

struct FrozenContents;

// A hold as a manifest has it. The files of `state` are among those of the manifest's own checkpoint.
struct HoldRecord {
  std::uint64_t backup = 0;
  std::int64_t until_us = 0;
  Checkpoint state;
};

// The earlier states that a partition keeps for running backups. A backup may take hours, yet must save each partition
// as it was at the start. Holds are replicated state, so one outlasts restarts, changes of leader and moves.
//
// A hold shares its blocks with the present state, and keeps those that have since been merged or dropped. It ends when
// it is released, or when the clock of the write memory has passed its lease.
class Holds {
 public:
  struct Hold {
    std::int64_t until_us = 0;
    // In memory until the next checkpoint.
    std::variant<std::shared_ptr<const FrozenContents>, std::shared_ptr<const Checkpoint>> state;

    LogIndex index() const;
  };

  Holds() = default;
  explicit Holds(std::vector<HoldRecord> records);

  // Returns the index of the state that is held for the backup, or zero. `freeze` gives the present state.
  LogIndex apply(const HoldState& command, std::int64_t clock_us, Fn<FrozenContents()> freeze);
  void expire(std::int64_t clock_us);
  // Frees the memory of the holds that a checkpoint has saved.
  void moved_to_files(const std::vector<HoldRecord>& records);

  const std::map<std::uint64_t, Hold>& by_backup() const { return holds_; }
  std::size_t size() const { return holds_.size(); }
  bool empty() const { return holds_.empty(); }

 private:
  std::map<std::uint64_t, Hold> holds_;
};

}  // namespace th
