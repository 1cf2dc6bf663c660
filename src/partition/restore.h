#pragma once

// How a partition's checkpoint from a backup enters another cluster through the log, block by block.

#include "env/object_store.h"
#include "partition/manifest.h"

namespace th {

// Whose block or rows a step has. Earlier releases wrote the first two as a bool. The remembered keys of writes count
// as a `table` without an id.
enum class Owner : std::uint8_t { table, old_claims, deleted_versions, sources, unkeyed_writes };

// Cuts the checkpoint into steps that leave a new partition in the same state, ready to replay the entries that
// followed. Holds one step at a time, and blocks. The keys of writes after the entry `began`, if one is given, are left
// out: a backup of format 4 has only parts of those writes, and a repeat must store the rest.
Result<> cut_partition(ObjectStore& store, const std::string& folder, const Checkpoint& checkpoint,
                       std::optional<LogIndex> began, StepSink& sink);
// The same, a block at a time. The store outlives it.
Result<StepCutter> open_partition(ObjectStore& store, const std::string& folder, const Checkpoint& checkpoint,
                                  std::optional<LogIndex> began = {});
// In place of those, for a cluster with another number of partitions: a first step, and then rows whose keys are new.
Result<> cut_opening(std::vector<PutTable> tables, std::vector<TableId> dropped, std::vector<TableId> with_plain_rows,
                     std::map<TableId, Emptied> emptied, std::int64_t write_clock_us, StepSink& sink);
Result<> cut_rows(Owner owner, TableId table, Bytes rows, StepSink& sink);
// A step that replays commands of the old partition's log.
Result<> cut_commands(std::vector<Bytes> commands, StepSink& sink);
// The last step, which leaves the partition with exactly `tables`.
Result<> cut_ending(const std::vector<PutTable>& tables, StepSink& sink);

// Gives `visit` each keyed write that the checkpoint remembers.
Result<> visit_saved_writes(ObjectStore& store, const std::string& folder, const Checkpoint& checkpoint,
                            Fn<void(const WriteMemory::Saved&)> visit);

// Ids that a partition lacks, and is to be given.
struct MissingIds {
  std::vector<WriteId> empty_writes;  // As writes of no rows.
  std::vector<WriteId> reserved;      // See WriteMemory::reserve().
};
// Steps to follow those of cut_partition().
Result<> cut_missing_ids(const MissingIds& ids, StepSink& sink);

// Returns an encoded RestoreOutcome. An error is a local fault.
Result<Bytes> apply_restore_step(Contents& contents, const RestoreStep& step, LogIndex index);

}  // namespace th
