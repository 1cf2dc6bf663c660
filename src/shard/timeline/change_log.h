#pragma once

#include <deque>
#include <map>

#include "rows/scan/row_selector.h"
#include "rows/version/journal.h"

namespace th::timeline {

using Stretches = std::vector<rows::Stretch>;

// At most this many are in their ranges.
double rows_in(const Stretches& stretches);

// The rows that lately entered or left one table in some partitions, in the columns that stages read. From them, a
// sum that was made at one position is brought to another. Of older changes it remembers only where they fell, so a
// sum elsewhere stays good for ever. One thread at a time.
class ChangeLog {
 public:
  // Rows to add to a sum and to take from it.
  struct Patch {
    Stretches added;
    Stretches removed;
  };

  // It knows of nothing before this position.
  explicit ChangeLog(std::uint64_t position) { forget(rows::Range::all(), position); }

  // It forgets rows by chunks, so a log that has to stay small needs small ones. Never more than a scan takes at once.
  void limit_chunks(std::uint64_t rows);

  // These are the table's positions, ascending.
  bool keeps(std::span<const std::uint32_t> columns) const;
  // From now on it keeps these columns of the table too. The rows so far lack them, and are forgotten.
  void widen(const rows::Shape& table, std::span<const std::uint32_t> columns);
  // `position` is the log's position before the change. Returns the one after it. Of a flood of changes between two
  // calls of trim(), it copies only the first few megabytes and forgets the rest. With `misses` it also forgets the
  // rows that it would have to wait for.
  std::uint64_t add(const rows::Change& change, std::uint64_t position, Instant now, rows::Misses* misses = nullptr);
  // Nothing is known of these orders before this position.
  void forget(rows::Range orders, std::uint64_t position);
  // Forgets the oldest rows beyond this many, and those that are some minutes old.
  void trim(std::uint64_t most_rows, Instant now);
  // Forgets the oldest rows until it fits, or has none.
  void shrink_to(std::uint64_t most_bytes);

  // What turns the rows of these orders at one position into those at another, which may be earlier. Nothing if the log
  // has forgotten a part of it.
  std::optional<Patch> patch(rows::Range orders, std::uint64_t from, std::uint64_t to) const;
  std::uint64_t size_bytes() const;

 private:
  // Rows that come in order are kept apart from the others, so a window of the past looks at few rows that are not its
  // own.
  enum Lane : std::uint8_t { kInOrder, kLate, kRemoved, kLanes };
  struct Rows {
    std::shared_ptr<rows::MemoryTable> table;
    std::vector<rows::ColumnView> views;  // By position in the whole table.
  };
  struct Chunk {
    std::uint64_t last_position = 0;
    rows::Range reach;
    std::shared_ptr<const Rows> rows;
    std::vector<std::int64_t> orders;      // By row, like the next.
    std::vector<std::uint64_t> positions;  // The first at which the row's change shows.
    Instant last_added;
  };

  bool add_rows(const rows::Change& change, std::uint64_t position, Instant now, rows::Misses* misses);
  Lane lane_of_added(std::int64_t order);
  void append(Chunk& chunk, std::span<const Value> row) const;
  std::deque<Chunk>* oldest_lane();
  void forget_oldest(std::deque<Chunk>& lane);
  bool forgot(rows::Range orders, std::uint64_t since) const;

  std::uint64_t chunk_rows_ = rows::RowSelector::kPieceRows;
  std::vector<std::uint32_t> columns_;
  std::shared_ptr<const rows::Shape> shape_;  // Of those columns alone.
  std::array<std::deque<Chunk>, kLanes> lanes_;
  std::array<rows::Range, kLanes> reaches_;  // Each contains the orders of its lane.
  std::vector<std::int64_t> newest_orders_;
  std::int64_t late_below_ = INT64_MIN;  // Their median, when there were last enough of them.
  // From each order up to the next: the position of the last change there that is forgotten.
  std::map<std::int64_t, std::uint64_t> forgotten_;
  std::uint64_t untrimmed_bytes_ = 0;  // Of the rows that were added since trim().
  std::uint64_t last_forgotten_ = 0;
};

}  // namespace th::timeline
