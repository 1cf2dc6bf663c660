#pragma once

#include <deque>
#include <map>

#include "rows/journal.h"
#include "rows/table_version.h"

namespace th::slices {

// The rows that lately entered or left one table in some partitions, in the columns that stages read. From them, a
// slice that was made at one position is brought to another. Of older changes it remembers only where they fell, so a
// slice elsewhere stays good for ever. One thread at a time.
class ChangeLog {
 public:
  // Rows to add to a slice and to take from it, as tables that a scan can read.
  struct Patch {
    rows::TableVersion added;
    rows::TableVersion removed;
  };

  // It knows of nothing before this position.
  explicit ChangeLog(std::uint64_t position) { forget(rows::Range::all(), position); }

  bool keeps(std::span<const std::uint32_t> columns) const;
  // From now on it keeps these columns of the table too. The rows so far lack them, and are forgotten.
  void widen(const rows::Shape& table, std::span<const std::uint32_t> columns);
  // `position` is the log's position before the change. Returns the one after it.
  std::uint64_t add(const rows::Change& change, std::uint64_t position, Instant now);
  // Nothing is known of these orders before this position.
  void forget(rows::Range orders, std::uint64_t position);
  // Forgets the oldest rows beyond this many, and those from before then.
  void trim(std::uint64_t most_rows, Instant before);

  // What turns the rows of these orders at one position into those at another, which may be earlier. Nothing if the log
  // has forgotten a part of it.
  std::optional<Patch> patch(rows::Range orders, std::uint64_t from, std::uint64_t to) const;
  std::uint64_t size_bytes() const;

 private:
  struct Chunk {
    std::shared_ptr<rows::MemoryTable> rows;
    std::vector<std::int64_t> orders;      // By row, like the next two.
    std::vector<std::uint64_t> positions;  // The first at which the row's change shows.
    std::vector<bool> removed;
    std::vector<std::int64_t> sorted_orders;  // Once it is full.
    Instant last_added;
  };

  bool add_rows(const rows::Change& change, std::uint64_t position, Instant now);
  void append(std::shared_ptr<rows::MemoryTable>& table, std::span<const Value> row) const;
  void forget_oldest();
  bool forgot(rows::Range orders, std::uint64_t since) const;

  std::vector<std::uint32_t> columns_;          // The table's, ascending.
  std::shared_ptr<const rows::Layout> layout_;  // Without blocks. Its shape has those columns.
  std::deque<Chunk> chunks_;
  // From each order up to the next: the position of the last change there that is forgotten.
  std::map<std::int64_t, std::uint64_t> forgotten_;
  std::uint64_t last_forgotten_ = 0;
};

}  // namespace th::slices
