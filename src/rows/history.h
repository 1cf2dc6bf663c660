#pragma once

#include <atomic>

#include "rows/memory_table.h"

namespace th::rows {

// The rows that one version of a table had in a range of the order column. A later version can be scanned for all the
// others, if its History reaches back to this.
struct Bookmark {
  std::shared_ptr<const void> table;
  std::uint64_t epoch = 0;
  std::uint32_t late_rows = 0;
  Range order;
};

// Tells apart what a table has gained since an earlier version. A new row either lies outside the orders of all earlier
// rows, or is late, and then a copy of it is kept. Any other change starts a new epoch, as does a late row when nobody
// watches or too many are kept. Part of a TableVersion: copies are safe from any thread, and one thread changes the
// original.
class History {
 public:
  History() = default;
  // `orders` contains the order of every row.
  explicit History(Range orders) : watched_(std::make_shared<std::atomic<bool>>()), orders_(orders) {}

  Range orders() const { return orders_; }
  const MemoryTable& late() const { return *late_; }  // Only if it has rows.
  std::uint32_t late_rows() const { return late_rows_; }

  // Asks the table to keep its late rows, until they are too many.
  void watch() const;
  Bookmark bookmark(Range window) const { return {watched_, epoch_, late_rows_, window & orders_}; }
  // Whether the two are of one epoch. The caller knows which came first.
  bool shares_epoch(const Bookmark& mark) const { return mark.table == watched_ && mark.epoch == epoch_; }

  // `hash` is the row's hash_key().
  void add(const std::shared_ptr<const Shape>& shape, std::span<const Value> row, std::int64_t order,
           std::uint64_t hash, std::uint32_t most_late_rows);
  void start_epoch();
  // No row is older than this any more.
  void expire(std::int64_t before);

 private:
  std::shared_ptr<std::atomic<bool>> watched_;  // Also tells this table from any other, such as a restored one.
  std::shared_ptr<MemoryTable> late_;
  std::uint64_t epoch_ = 0;
  std::uint32_t late_rows_ = 0;
  Range orders_;
};

}  // namespace th::rows
