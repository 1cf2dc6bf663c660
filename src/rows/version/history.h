#pragma once

#include <atomic>

#include "rows/version/memory_table.h"
#include "rows/version/removals.h"

namespace th::rows {

// The rows that one version of a table had in a range of the order column. A later version can be scanned for all the
// others, if its History reaches back to this.
struct Bookmark {
  std::shared_ptr<const void> table;
  std::uint64_t epoch = 0;
  std::uint64_t expiries = 0;
  std::uint64_t late_rows = 0;
  std::uint64_t removals = 0;
  Range order;
};

// Tells apart what a table has gained since an earlier version. A new row either lies outside the orders of all earlier
// rows, or is late, and then a copy of it is kept for a while. An expiry, a delete or a replace concerns only the
// orders that it removes. Any other change starts a new epoch, as does a late or deleted row when nobody watches. Part
// of a TableVersion: copies are safe from any thread, and one thread changes the original.
class History {
 public:
  // Consecutive late rows.
  struct Late {
    std::shared_ptr<MemoryTable> table;  // Null if there are none.
    std::uint64_t first = 0;             // How many came before.
    std::uint32_t rows = 0;

    Run since(const Bookmark& mark) const {
      return {static_cast<std::uint32_t>(std::clamp(mark.late_rows, first, first + rows) - first), rows};
    }
  };

  History() = default;
  // `orders` contains the order of every row.
  explicit History(Range orders) : watched_(std::make_shared<std::atomic<bool>>()), orders_(orders) {}

  Range orders() const { return orders_; }
  const Late& older_late() const { return older_; }
  const Late& newer_late() const { return newer_; }

  const Removals& removals() const { return removals_; }

  // Asks the table to keep its late rows and removals for a while.
  void watch() const;
  bool watched() const { return newer_.table || watched_->load(std::memory_order_relaxed); }
  Bookmark bookmark(Range window) const {
    return {watched_, epoch_, expiries_, newer_.first + newer_.rows, removals_.count(), window & orders_};
  }
  // Whether both are of one table on one replica, with no restore in between.
  bool same_table(const Bookmark& mark) const { return mark.table == watched_; }
  // Whether it can tell all that has changed since the mark, which is not newer.
  bool follows(const Bookmark& mark) const;
  // The same, and the mark's rows are all still there.
  bool reaches(const Bookmark& mark) const { return follows(mark) && removals_.spare(mark.order, mark.removals); }

  // `hash` is the row's hash_key().
  void add(const std::shared_ptr<const Shape>& shape, std::span<const Value> row, std::int64_t order,
           std::uint64_t hash, std::uint32_t most_late_rows);
  // The ranges contain the order of each row that goes.
  void remove(std::span<const Range> orders) { removals_.add(orders); }
  // Rows in this range have joined the table other than one by one, as from a backup.
  void add_unseen(Range orders);
  void start_epoch();
  // No row is older than this any more.
  void expire(std::int64_t before);

 private:
  std::shared_ptr<std::atomic<bool>> watched_;  // Also tells this table from any other, such as a restored one.
  Late older_;
  Late newer_;
  Removals removals_;
  std::uint64_t epoch_ = 0;
  std::uint64_t expiries_ = 0;
  std::int64_t expired_before_ = Range::all().min;
  Range orders_;
};

}  // namespace th::rows
