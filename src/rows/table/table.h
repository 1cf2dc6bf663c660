#pragma once

#include "rows/table/row_finder.h"
#include "rows/table/update_plan.h"
#include "rows/table/write_outcome.h"
#include "rows/version/merge.h"

namespace th::rows {

// One table of one partition: blocks, oldest first, and a memory table. A primary key has at most one live row among
// them, so outcomes depend on the rows alone and never on how they are laid out. One thread at a time.
//
// A node may have a thousand tables in each of a thousand partitions, most of them without a row. Until its first, a
// table is *unused*: it has no state of its own, and shares one version with all others of its shape. To those who
// follow its journal, the first row looks like a restore.
//
// Errors are local faults. They leave the table as it was, but for those of a delete.
class Table {
 public:
  Table(std::shared_ptr<const BlockHome> home, std::shared_ptr<const Shape> shape, std::vector<Segment> segments = {});

  const TableVersion& version() const { return state_ ? state_->version : *unused_; }
  const std::shared_ptr<const BlockHome>& home() const { return home_; }
  const Shape& shape() const { return *version().layout->shape; }
  // The shared version, or null once the table is used.
  const std::shared_ptr<const TableVersion>& unused() const { return unused_; }

  // Null while it is unused.
  Locators* locators() { return state_ ? &state_->locators : nullptr; }

  // Opens the rows of a write or a delete. A slice has twice Limits::block_rows cells, which is 6 MiB by default.
  Result<EncodedRows> open_rows(std::string_view bytes) const;
  // Nulls are in nullable columns only. `today_us` is that of Overdue. An `outdated` row is never inserted, but counted
  // as stale.
  Result<WriteOutcome> write(const EncodedRows& rows, OnConflict on_conflict, std::int64_t today_us = 0,
                             const RowSet& outdated = {});
  // As plan_update() describes it. The inner error is a refusal, which leaves the table as it was too.
  Result<Result<WriteOutcome>> update(const EncodedRows& rows, const GivenColumns& given, std::uint64_t most_bytes,
                                      std::int64_t today_us = 0, const RowSet& outdated = {}, Fill fill = Fill::no);
  // Adds a row whose primary key is known to be new.
  void add_new(std::span<const Value> row);
  // These return the number of rows that they deleted. `partition_keys` are of the column's type, in any order, and
  // `primary_keys` has no null in a column of the key.
  Result<std::uint64_t> erase(const abi::Values& partition_keys, const EncodedRows& primary_keys);
  Result<std::uint64_t> expire(std::int64_t before);
  // Deletes the rows of these partition keys about a block at a time, so its memory does not grow with their number.
  // `leaving` sees each slice first, in the order of its places. After an error, the earlier slices are gone.
  Result<std::uint64_t> erase_keys(const abi::Values& partition_keys,
                                   absl::FunctionRef<Result<>(std::span<const Place>)> leaving);
  // Deletes live rows, which may be listed more than once, and returns their number.
  std::uint64_t kill(std::vector<Place> places);
  // The new schema extends() the old.
  void reshape(std::shared_ptr<const Shape> shape);

  // Adds a block whose live rows all have new primary keys.
  void add_block(BlockImage image, DeadRows dead);
  void add_block(std::shared_ptr<const Block> block, DeadRows dead);
  // Turns the memory table into a block.
  void seal();
  // Swaps the merged blocks for their sources, unless one of them has gone. Rows deleted meanwhile stay deleted.
  bool install(const Merge& merge);
  // A table of another id with the same rows, in the same files. This one is to be retired.
  Table bequeath(std::shared_ptr<const Shape> heir);
  // To call when the table is dropped or replaced.
  void retire();

  // Whether the blocks, or their dead rows, have changed since the last call.
  bool take_changed() { return std::exchange(changed_, false); }
  // Whether rows were deleted, or deleted rows purged, since clear_shed().
  bool has_shed() const { return shed_; }
  void clear_shed() { shed_ = false; }
  // The size of the whole rows that updates have stored since the last call.
  std::uint64_t take_updated_bytes() { return std::exchange(updated_bytes_, 0); }
  // The memory tables that it has allocated since the last call.
  std::uint64_t take_allocated_bytes() { return state_ ? std::exchange(state_->allocated_bytes, 0) : 0; }
  std::size_t memory_text_bytes() const { return state_ && state_->memory ? state_->memory->text_bytes() : 0; }
  // The memory that a checkpoint would free.
  std::uint64_t unsaved_bytes() const;

 private:
  struct State {
    TableVersion version;
    Locators locators;
    std::shared_ptr<MemoryTable> memory;
    std::uint64_t allocated_bytes = 0;
  };

  void start_using(std::shared_ptr<const Layout> layout);
  void use();
  void append(std::span<const Value> row, std::uint64_t hash, std::uint32_t rows_to_come);
  // As kill(), for a caller who tells the journal itself.
  std::uint64_t mark_dead(std::vector<Place> places);
  void set_segments(std::vector<Segment> segments);

  std::shared_ptr<const BlockHome> home_;
  std::shared_ptr<const TableVersion> unused_;
  std::unique_ptr<State> state_;  // Exactly one of these two is set.
  std::uint64_t updated_bytes_ = 0;
  std::uint32_t sealed_rows_ = 0;  // Of the last memory table: a guess at the size of the next.
  bool changed_ = false;
  bool shed_ = false;
};

}  // namespace th::rows
