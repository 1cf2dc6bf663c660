#pragma once

#include <mutex>

#include "rows/version/table_version.h"
#include "shard/timeline/change_log.h"
#include "shard/timeline/sheet.h"

namespace th::sums {

// What kept windows move by, for one table of one replica: the rows that have lately entered or left it, by the
// positions of its journal, and copies of the rows around the ends that slide. It takes them in when it is asked, holds
// no version, and never waits for the disk. Safe from any thread.
class Trail {
 public:
  using Patch = timeline::ChangeLog::Patch;

  struct Request {
    const rows::TableVersion& version;       // It has the trail's journal.
    std::span<const std::uint32_t> columns;  // Positions, ascending.
    Instant now;
    std::uint64_t most_bytes;  // Its copies take about so many, and its changes twice as many.
  };

  // It knows nothing before this version. The journal holds about so many bytes for it.
  Trail(std::uint64_t id, const rows::TableVersion& version, std::uint64_t most_bytes);

  // The node never gives out one twice.
  std::uint64_t id() const { return id_; }
  // What turns the rows of these orders at the position `from` into those of the version, which may be the earlier.
  // Nothing if some are not known.
  std::optional<Patch> patch(const Request& request, rows::Range orders, std::uint64_t from);
  // The version's live rows of these orders, if it has them as one run. It may first copy those within `margin` of
  // them, unless that is zero or they are more than `most_rows`.
  std::optional<rows::Stretch> rows_of(const Request& request, rows::Range orders, std::uint64_t margin,
                                       std::uint32_t most_rows);
  std::uint64_t size_bytes() const { return size_bytes_ + reader_.held_bytes(); }

 private:
  // The live rows of some orders. A cut runs through several blocks, and all filters and functions pass it in turn.
  struct Copy {
    rows::Range orders;
    std::uint64_t first_position;  // No row of it differs from this one to the next.
    std::uint64_t last_position;
    Instant used;
    timeline::Sheet::Shared sheet;
    rows::Packed sorted;  // Its orders.
    std::uint32_t rows;
    std::uint32_t cut = 0;  // Where the last run ended. The next is a few rows from there.
  };

  // These need the lock.
  void prepare(const Request& request);
  void catch_up(const Request& request);
  bool is_true_at(Copy& copy, std::uint64_t position) const;
  Copy* add_copy(const Request& request, rows::Range orders, std::uint32_t most_rows);
  std::uint64_t copies_bytes() const;
  void measure(std::uint64_t most_bytes);

  const std::uint64_t id_;
  std::atomic<std::uint64_t> size_bytes_ = 0;

  std::mutex mutex_;  // Guards the rest.
  rows::Journal::Reader reader_;
  timeline::ChangeLog log_;
  std::uint64_t position_;
  std::uint64_t live_rows_;  // At that position.
  Instant trimmed_at_;
  absl::InlinedVector<std::uint32_t, 12> columns_;  // All that were asked for, ascending.
  std::vector<Copy> copies_;
  Instant may_copy_from_;
};

}  // namespace th::sums
