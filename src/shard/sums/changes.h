#pragma once

#include <mutex>

#include "rows/block/misses.h"
#include "rows/version/table_version.h"

namespace th::sums {

// What lies between the sums of a table's blocks, which count every row, and the live rows of one layout:
//
//   live rows = the terms of all segments - the removed blocks
//
// The term of nearly every segment is its whole block, dead rows included. New and late rows need nothing here, since
// they are in the newest blocks and in the memory table. Immutable.
class Delta {
 public:
  struct Term {
    std::size_t segment = 0;  // In the layout.
    rows::Run rows;           // It ends with the block. The rows before it have expired.
    // If set, these rows are not among the removed, so the block has to be scanned without them. That is so for small
    // blocks, and for those with the most dead rows while the table has too many.
    const rows::RowSet* dead = nullptr;
  };

  // Those that are not simply a whole block, in the layout's order.
  std::span<const Term> odd_terms() const { return odd_terms_; }
  // Of any segment of its layout.
  Term term(const rows::Layout& layout, std::size_t segment) const;
  // Copies of the dead rows of all terms, in at most two blocks that are in no file. The first may be large and lives
  // for minutes, and the second is small. Columns that nobody has asked for are null.
  std::span<const std::shared_ptr<const rows::Block>> removed() const { return removed_; }

 private:
  friend class DeltaMaker;
  friend class Changes;

  // A block that has dead rows.
  struct Source {
    const rows::Block* block = nullptr;
    std::weak_ptr<const rows::Block> keeps_address;
    rows::DeadRows dead;
    std::uint32_t first_row = 0;  // Its dead rows from this one on are copied.
    std::uint32_t copied_rows = 0;
  };
  struct Origin {
    const rows::Block* block = nullptr;
    std::uint32_t row = 0;
  };
  struct Copies {
    std::shared_ptr<const rows::Block> block;
    std::vector<Origin> origins;  // Of each of its rows.
    rows::Charge charge;
  };

  bool is_of(const std::weak_ptr<const rows::Layout>& layout) const {
    return !layout_.owner_before(layout) && !layout.owner_before(layout_);
  }

  // It keeps no block alive, so that it holds up no purge.
  std::weak_ptr<const rows::Layout> layout_;
  std::uint64_t position_ = 0;             // In the journal, of some version with that layout.
  std::vector<std::uint32_t> positions_;   // Of the copied columns, ascending.
  bool is_complete_ = true;                // Otherwise a later one copies more.
  std::vector<Source> sources_;            // By address.
  std::shared_ptr<const Copies> settled_;  // These two may be null.
  std::shared_ptr<const Copies> recent_;
  std::vector<Term> odd_terms_;
  std::vector<std::shared_ptr<const rows::Block>> removed_;
};

// The deltas of one table of one replica. Each is a function of its layout alone, and an earlier one only spares it
// work: a dead row is read once, and a correction makes only the small block again. Safe from any thread.
class Changes {
 public:
  // For the version's layout, with at least these columns. The result is valid while the version is held.
  //
  // A call passes its `misses`, and gets null after one. It reads only a few hundred rows, and leaves the other blocks
  // to be scanned. So background work should come by often, also on followers, with null `misses` and all columns in
  // use. That also drops the copies of rows that a purge has removed.
  Result<std::shared_ptr<const Delta>> at(const rows::TableVersion& version, std::span<const ColumnId> columns,
                                          rows::Misses* misses);

 private:
  // The one of the version's layout, or else the best to make that from. It has these columns.
  std::shared_ptr<const Delta> nearest(const rows::TableVersion& version, std::span<const std::uint32_t> positions);
  void remember(std::shared_ptr<const Delta> delta);

  std::mutex mutex_;
  // Calls that wait in a queue were fenced at many versions. All have the same columns, and the latest is last.
  std::vector<std::shared_ptr<const Delta>> known_;
};

}  // namespace th::sums
