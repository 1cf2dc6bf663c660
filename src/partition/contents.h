#pragma once

#include <map>
#include <set>

#include "partition/holds.h"
#include "partition/write_memory.h"

namespace th {

// How far a restore from a backup has come.
struct Restored {
  std::uint64_t steps = 0;
  Bytes partial_block;
  std::int64_t place_offset = 0;  // A write's place is this plus its entry's index, and so above all restored ones.

  std::int64_t place_of(LogIndex index) const { return place_offset + static_cast<std::int64_t>(index.value); }
};

// The replicated state of a partition, and what each command does to it. One thread at a time.
struct Contents {
  struct UserTable {
    std::uint64_t version = 0;
    rows::Table rows;
    std::uint64_t floor = 0;  // See RaiseTableFloor.
  };

  // Returns the encoded outcome. An error is a local fault.
  Result<Bytes> apply(const PartitionCommand& command, LogIndex index);
  Result<WriteOutcome> put_table(const PutTable& put);

  // Those of users, then those of the write memory.
  template <class Visit>
  void for_each_table(Visit visit) {
    for (auto& [id, table] : tables) visit(table.rows);
    visit(writes.keyed());
    visit(writes.unkeyed());
  }

  std::shared_ptr<const rows::BlockHome> home;
  std::shared_ptr<rows::Shapes> shapes;
  std::map<TableId, UserTable> tables;
  std::set<TableId> dropped;
  WriteMemory writes;
  Restored restored;
  Holds holds;
};

}  // namespace th
