#pragma once

#include "replica/restore_step.h"
#include "results/dump.h"

// How a result group's dump from a backup, and the entries that followed it, enter another cluster through the log.
namespace th::results {

// The body of a RestoreStep.
struct RestoredRecords {
  // It follows the records, so nothing ages before all is there.
  struct State {
    Retention retention;
    CallOrder newest;
    std::uint64_t keys_written = 0;
    std::optional<Progress> to_replay_from;  // Absent in the entries of earlier releases, which have no last step.
  };

  std::vector<std::pair<Bytes, Bytes>> records;
  std::optional<State> state;
  std::vector<Bytes> commands;
  bool is_last = false;
  Since<4, bool> starts_anew;  // The group first forgets all its records, as a standby's does for each fill.
};

// The steps come in this order. The first two return the term of the newest call among theirs.

// Holds one file at a time, and blocks.
Result<Term> cut_results(ObjectStore& store, const std::string& folder, GroupId group, const Checkpoint& checkpoint,
                         StepSink& sink);
// The same, a file at a time, in place of what the group has. `level` is its cluster's. `newest` is set at the end.
// It and the store outlive the cutter.
Result<StepCutter> open_results(ObjectStore& store, const std::string& folder, GroupId group,
                                const Checkpoint& checkpoint, Level level, Term& newest);
Result<Term> cut_commands(std::vector<Bytes> commands, StepSink& sink);
Result<> cut_ending(StepSink& sink);

}  // namespace th::results
