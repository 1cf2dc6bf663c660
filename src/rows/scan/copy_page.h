#pragma once

#include <atomic>
#include <mutex>

#include "rows/column/column.h"
#include "rows/column/shape.h"

namespace th::rows {

// The memory that the pages of a host's copies take, and how much they may. Safe from any thread.
struct CopyRoom {
  std::atomic<std::uint64_t> most_bytes = 0;
  std::atomic<std::uint64_t> used_bytes = 0;

  bool fits(std::uint64_t more_bytes) const { return used_bytes + more_bytes <= most_bytes; }
};

// Which columns of a table a copy has. A slot is a place in `positions`, and slot 0 holds the order column. One
// more slot has each row's source, counted from 1, or kRemoved.
struct CopyForm {
  static constexpr std::int64_t kRemoved = 0;

  std::shared_ptr<const Shape> shape;
  std::vector<std::uint32_t> positions;
  std::uint32_t zone_rows = 0;
  std::shared_ptr<CopyRoom> room;

  std::optional<std::size_t> slot_of(std::uint32_t position) const;
  std::size_t source_slot() const { return positions.size(); }
  std::size_t slots() const { return positions.size() + 1; }
  bool nullable(std::size_t slot) const {
    return slot < positions.size() && shape->schema.columns[positions[slot]].nullable;
  }
};

// Rows on their way into a copy, by slot. Strings have shared codes, and a nullable column always has its nulls.
using LooseRows = std::vector<ColumnValues>;

// Some rows of a TableCopy. A page is open, and one thread appends to it while any thread reads the rows that it was
// told of, or it is sealed, narrow and immutable.
class CopyPage {
 public:
  // A page that is sorted by value knows the value of one row in this many.
  static constexpr std::uint32_t kFenceRows = 64;

  // Open and empty.
  CopyPage(std::shared_ptr<const CopyForm> form, std::uint32_t capacity_rows);
  // Sealed, with the rows of others. All but the last of those end with a full zone.
  explicit CopyPage(std::span<const CopyPage* const> parts);
  // Sealed, with the rows of another in order of a column's values.
  CopyPage(const CopyPage& other, std::size_t slot);
  // Like the other, open or sealed, but these rows are removed. They keep their places.
  CopyPage(const CopyPage& other, std::span<const std::uint32_t> removed);
  CopyPage(const CopyPage&) = delete;
  CopyPage& operator=(const CopyPage&) = delete;
  ~CopyPage();

  const ColumnView& column(std::size_t slot) const { return views_[slot]; }
  // The orders in a stretch of CopyForm::zone_rows rows, which is full.
  Range zone(std::uint32_t number) const { return zones_[number]; }
  bool has_removed() const { return has_removed_; }

  // For the appending thread.
  std::uint32_t room() const { return capacity_rows_ - rows_; }
  void append(const LooseRows& from, std::uint32_t row);

  // Of a sealed page: its rows in order of a column's values. That is made once it has been asked for often enough, if
  // there is room and `may_sort`, which is then cleared. Until then it is null.
  std::shared_ptr<const CopyPage> sorted_by(std::size_t slot, bool& may_sort) const;
  void forget_sorted() const;
  // Of such a page: a run that contains all the rows with these values, and few others.
  Run around(Range values) const;

 private:
  struct Sorted {
    std::shared_ptr<const CopyPage> page;
    std::uint32_t wishes = 0;
  };

  void charge();
  // `read(part, slot, numbers)` gives the values or the nulls of all its rows.
  template <class Read>
  void fill(Read read);

  std::vector<ColumnView> views_;
  std::vector<std::int64_t> fences_;
  std::vector<Range> zones_;
  std::shared_ptr<const CopyForm> form_;
  std::vector<Buffer> buffers_;  // For each slot the values, then the nulls.
  std::uint32_t capacity_rows_ = 0;
  std::uint32_t rows_ = 0;
  bool has_removed_ = false;
  std::uint64_t size_bytes_ = 0;
  mutable std::mutex mutex_;
  mutable std::vector<Sorted> sorted_;  // By slot.
};

}  // namespace th::rows
