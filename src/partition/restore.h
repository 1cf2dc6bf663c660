#pragma once

// How a partition's checkpoint from a backup enters another cluster through the log, block by block.

#include "partition/manifest.h"

namespace th {

// Cuts the checkpoint into steps that leave a partition with exactly `tables`. Holds one step at a time, and blocks.
// The keys of writes after the entry `began`, if one is given, are left out. Backups of format 4 need that, as
// they hold some of the writes that the operator sends again.
Result<> cut_partition(FileSystem& disk, const std::string& folder, const Checkpoint& checkpoint,
                       const std::vector<PutTable>& tables, std::optional<LogIndex> began, StepSink& sink);

// Gives `visit` each keyed write that the checkpoint remembers.
Result<> visit_saved_writes(FileSystem& disk, const std::string& folder, const Checkpoint& checkpoint,
                            Fn<void(const WriteMemory::Saved&)> visit);

// Ids that a partition lacks, and is to be given.
struct MissingIds {
  std::vector<WriteId> empty_writes;  // As writes of no rows.
  std::vector<WriteId> reserved;      // See WriteMemory::reserve().
};
// Steps to follow those of cut_partition().
Result<> cut_missing_ids(const MissingIds& ids, StepSink& sink);

// Returns an encoded RestoreOutcome.
Bytes apply_restore_step(Contents& contents, const RestoreStep& step);

}  // namespace th
