#pragma once

// How a partition's contents become a checkpoint, and back (docs/internals/formats/blocks.md).

#include <absl/functional/function_ref.h>

#include "partition/contents.h"
#include "replica/state_machine.h"

namespace th {

struct BlockRecord {
  std::string file_name;
  rows::BlockSummary summary;
  std::vector<std::uint32_t> dead_stretches;
};

struct TableRecord {
  TableId id;
  std::uint64_t version = 0;
  Schema schema;
  std::vector<BlockRecord> blocks;
  std::uint64_t floor = 0;
  std::vector<BlockRecord> old_claims;
  std::vector<BlockRecord> sources;  // See SourceTable.
  Since<2, bool> has_plain_rows;
  Since<2, Emptied> emptied;
  Since<3, TableId> first_generation;
};

struct Manifest {
  std::vector<TableRecord> tables;
  std::vector<TableId> dropped;
  std::int64_t write_clock_us = 0;
  std::vector<BlockRecord> keyed_writes;
  std::vector<BlockRecord> unkeyed_writes;
  Restored restored;
  std::vector<HoldRecord> holds;
  std::vector<BlockRecord> deleted_versions;
};

// Contents at one log entry, with every row in a block.
struct FrozenContents {
  struct UserTable {
    TableId id;
    std::uint64_t version = 0;
    std::shared_ptr<const rows::Layout> layout;
    std::uint64_t floor = 0;
    std::shared_ptr<const rows::Layout> old_claims;  // May be null.
    std::shared_ptr<const rows::Layout> sources;     // May be null.
    Since<2, bool> has_plain_rows;
    Since<2, Emptied> emptied;
    Since<3, TableId> first_generation;
  };

  // Seals the memory tables.
  FrozenContents(Contents& contents, LogIndex applied);

  LogIndex index;
  std::shared_ptr<const rows::BlockHome> home;
  std::vector<UserTable> tables;
  std::vector<TableId> dropped;
  std::int64_t write_clock_us;
  Restored restored;
  std::shared_ptr<const rows::Layout> keyed_writes;
  std::shared_ptr<const rows::Layout> unkeyed_writes;
  std::shared_ptr<const rows::Layout> deleted_versions;
  Holds holds;
};

struct SavedContents {
  Checkpoint checkpoint;
  std::vector<HoldRecord> holds;
};

// Writes the blocks that are in no file yet, under names that start with `unique`. A failure leaves no new file.
Result<SavedContents> save_contents(const FrozenContents& frozen, std::string_view unique);

CheckpointFile file_of(const BlockRecord& block);
// A checkpoint that has the manifest in its meta, however large. The manifest has no holds.
Checkpoint checkpoint_of(const Manifest& manifest, LogIndex index);

// `read` gives the bytes of the manifest's file, if it has one.
Result<Manifest> read_manifest(const Checkpoint& checkpoint, const std::string& folder,
                               absl::FunctionRef<Result<Bytes>(const CheckpointFile&)> read);
Result<Manifest> read_manifest(FileSystem& disk, const std::string& folder, const Checkpoint& checkpoint);
// The dead rows of a block, or nothing if the description cannot be that of a block of this table.
std::optional<rows::DeadRows> check_block(const rows::BlockSummary& summary,
                                          const std::vector<std::uint32_t>& dead_stretches, const rows::Shape& shape);

// Reads no block, but checks that each is there.
Result<Contents> load_contents(const Checkpoint& checkpoint, const std::shared_ptr<const rows::BlockHome>& home,
                               const std::shared_ptr<rows::Shapes>& shapes);

}  // namespace th
