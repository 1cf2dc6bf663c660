#pragma once

// How a partition's contents become a checkpoint, and back (docs/formats/blocks.md).

#include "partition/contents.h"
#include "replica/state_machine.h"

namespace th {

// Contents at one log entry, with every row in a block.
struct FrozenContents {
  struct UserTable {
    TableId id;
    std::uint64_t version = 0;
    std::shared_ptr<const rows::Layout> layout;
  };

  // Seals the memory tables.
  FrozenContents(Contents& contents, LogIndex applied);

  LogIndex index;
  std::shared_ptr<const rows::BlockHome> home;
  std::vector<UserTable> tables;
  std::vector<TableId> dropped;
  std::int64_t write_clock_us;
  std::shared_ptr<const rows::Layout> keyed_writes;
  std::shared_ptr<const rows::Layout> unkeyed_writes;
};

// Writes the blocks that are in no file yet, under names that start with `unique`. A failure leaves no new file.
Result<Checkpoint> save_contents(const FrozenContents& frozen, std::string_view unique);

// Reads no block, but checks that each is there.
Result<Contents> load_contents(const Checkpoint& checkpoint, const std::shared_ptr<const rows::BlockHome>& home,
                               const std::shared_ptr<rows::Shapes>& shapes);

}  // namespace th
