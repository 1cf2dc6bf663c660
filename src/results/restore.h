#pragma once

#include "replica/restore_step.h"
#include "results/dump.h"

// How a result group's dump from a backup enters another cluster through the log.
namespace th::results {

// The body of a RestoreStep.
struct RestoredRecords {
  // It comes last, so nothing ages before all is there.
  struct Ending {
    Retention retention;
    CallOrder newest;
    std::uint64_t keys_written = 0;
  };

  std::vector<std::pair<Bytes, Bytes>> records;  // Results and keys.
  std::optional<Ending> ending;
};

// Cuts the checkpoint into steps, and returns the term of the group's newest call. Holds one file at a time, and
// blocks.
Result<Term> cut_results(FileSystem& disk, const std::string& folder, GroupId group, const Checkpoint& checkpoint,
                         StepSink& sink);

}  // namespace th::results
