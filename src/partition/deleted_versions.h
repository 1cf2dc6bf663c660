#pragma once

#include "partition/commands.h"
#include "rows/table/table.h"

namespace th {

// The versions at which rows of tables with a version_by were deleted. Say that a feed inserts a row at version 1,
// deletes it at 2, and then delivers the insert again. That insert finds no row, but it finds the 2 here, and is stale.
//
// They are the rows of one table of the partition's own: a hash of the primary key, the version, and the time on the
// clock of WriteMemory until which they last. So they lie in blocks, and replicas forget them at the same entry.
// The hash covers a Scope, so a version outlasts a swap of its table, but no truncation. It also covers the
// schema's Heritage, which says whether the version outlasts a new schema.
//
// A mirror also keeps its clients' deletes under the hash that a table without versions has, so that they outlast any
// change of its version_by. See ErasedRows.
class DeletedVersions {
 public:
  enum Position : std::uint8_t { kHashHigh, kHashLow, kUntil, kVersion, kPositions };
  static std::shared_ptr<const rows::Shape> shape(rows::Shapes& shapes);

  struct Scope {
    TableId first_generation;      // None stands for the table itself.
    std::uint64_t truncation = 0;  // See Emptied.
    bool is_staged = false;        // See bar().
  };

  explicit DeletedVersions(rows::Table versions) : versions_(std::move(versions)) {}

  // As Table::erase(). A row of `primary_keys` that has a version spares a stored row with a greater one, and counts as
  // stale. Without one, the stored row's version is kept. A partition key may have more rows than memory holds, so
  // their versions go to the disk block by block.
  Result<WriteOutcome> erase(rows::Table& table, Scope scope, const abi::Values& partition_keys,
                             const EncodedRows& primary_keys, std::int64_t until_us, bool of_mirror = false);
  // Those of a write's rows that are no newer than a delete of their key. Where no versions decide, `erased` does, and
  // the deletes of rows that come back are forgotten.
  Result<rows::RowSet> outdated(const rows::Shape& shape, Scope scope, const EncodedRows& rows,
                                ErasedRows erased = ErasedRows::unknown, bool by_version = true);
  // Makes these rows outdated for all who fill the stage, whose source may still have them. Rows that name a version
  // are left to that. A copy may take any time, so bars do not expire, but they mean nothing after the swap.
  Result<> bar(const rows::Shape& stage, const abi::Values& partition_keys, const EncodedRows& primary_keys);
  // See AskErased.
  Result<> mark(TableId table);
  Result<bool> is_marked(TableId table);
  Result<> expire(std::int64_t clock_us);

  // Whether it has added whole blocks since the last call. They wait for a checkpoint.
  bool take_bulk() { return std::exchange(has_bulk_, false); }
  bool empty() const { return versions_.version().live_rows() == 0; }
  auto& table(this auto& self) { return self.versions_; }

 private:
  rows::Table versions_;
  bool has_bulk_ = false;
};

}  // namespace th
