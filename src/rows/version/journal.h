#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "rows/block/block.h"
#include "rows/version/memory_table.h"

namespace th::rows {

// Rows that entered or left a table together.
struct Change {
  enum class Kind : std::uint8_t {
    added,
    removed,
    unlisted,  // Any rows inside `orders` may have come or gone.
  };

  Kind kind = Kind::unlisted;
  Range orders = Range::all();  // Contains the order of each of its rows.
  // Where the rows are, unless they are unlisted. A block that has gone makes them so.
  std::shared_ptr<const MemoryTable> memory;
  std::weak_ptr<const Block> block;
  std::vector<std::uint32_t> rows;  // Ascending.
  // The table's positions before and after it.
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  std::uint64_t held_bytes = 0;  // In a journal. Only the first of several changes counts their memory table.
};

// Every way in which rows enter or leave one table of one replica, for those who keep something that was made of them.
// A table's *position* counts these changes, and a TableVersion has the position that its rows reflect. A table that
// is restored or opened again has a new journal, as has one whose columns have changed. It holds only what some reader
// has yet to take, and turns the oldest changes into unlisted ones when a reader lags. One thread writes, and readers
// are safe from any.
class Journal {
 public:
  class Reader {
   public:
    // One that may stay away for longer than a second says how much the journal should hold for it meanwhile.
    Reader(std::shared_ptr<Journal> journal, std::uint64_t position, std::uint64_t most_bytes = UINT64_MAX);
    Reader(const Reader&) = delete;
    Reader& operator=(const Reader&) = delete;
    ~Reader();

    bool reads(const Journal& journal) const { return &journal == journal_.get(); }
    // About what the journal holds for all its readers.
    std::uint64_t held_bytes() const { return journal_->held_bytes_; }
    // All changes from its position up to this later one, which becomes its position.
    std::vector<Change> take(std::uint64_t position);

   private:
    friend class Journal;

    std::shared_ptr<Journal> journal_;
    const std::uint64_t most_bytes_;
    std::uint64_t position_;  // Guarded by the journal's mutex.
  };

  // Each of these returns the table's new position.
  std::uint64_t add_row(const std::shared_ptr<const MemoryTable>& memory, std::uint32_t row, Range order);
  // Fills in `begin` and `end`.
  std::uint64_t add(Change change);

 private:
  void keep(Change change);
  void drop_oldest();
  void fit();

  std::uint64_t position_ = 0;  // The writer's alone.
  std::atomic<bool> has_readers_ = false;
  std::atomic<std::uint64_t> held_bytes_ = 0;

  std::mutex mutex_;  // Guards the rest.
  std::vector<const Reader*> readers_;
  std::deque<Change> changes_;
  std::size_t memory_tables_ = 0;  // How many changes hold one.
};

}  // namespace th::rows
