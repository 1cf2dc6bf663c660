#pragma once

#include "base/ids.h"
#include "rows/scan/copy_page.h"
#include "rows/scan/row_selector.h"

namespace th::rows {

// Rows only ever join a copy at the end of one of two lanes. Those that came in order, or nearly, are apart from the
// late ones, so that each of their zones spans few orders.
inline constexpr std::size_t kCopyLanes = 2;
inline constexpr std::size_t kTimely = 0;
inline constexpr std::size_t kLate = 1;
// How many rows have joined each lane.
using CopyPosition = std::array<std::uint64_t, kCopyLanes>;

// A copy at one moment. Cheap to copy, and safe to read from any thread.
struct CopyVersion {
  struct Page {
    std::shared_ptr<CopyPage> page;
    Range order;
    std::uint64_t first = 0;  // In its lane.
    std::uint32_t rows = 0;
    std::uint32_t lane = 0;
  };

  CopyPosition position() const { return {open[0].first + open[0].rows, open[1].first + open[1].rows}; }

  std::shared_ptr<const CopyForm> form;
  std::shared_ptr<const std::vector<Page>> sealed;
  std::array<Page, kCopyLanes> open;
  std::int64_t from = 0;  // It has every row with at least this order, and perhaps some others.
  Range order;            // Contains every row.
  Removals removals;
  std::shared_ptr<const std::vector<float>> shares;  // By source: about what part of the rows it gave.
  bool ahead = false;                                // Of some source that catch_up() was given.
};

// The recent rows of one table in several partitions, together and in about the order of the order column, so that a
// scan pays nothing for each partition. It follows each partition's History, and ends at any change that those cannot
// tell. Where a partition has lost rows, the copy removes all that it has of those orders and reads the rest again.
// Safe from any thread.
class TableCopy {
 public:
  struct Source {
    const TableVersion* table = nullptr;  // Null if the partition lacks it.
    LogIndex index;
  };
  using Sources = std::span<const Source>;

  enum class End : std::uint8_t {
    none,
    changed,     // In a way that it cannot follow, or so many rows came late that it has lost its order.
    churned,     // Removals cost more than it saved.
    too_large,   // For its room.
    unsuitable,  // A string column has outgrown its shared codes, or a block could not be read.
  };

  // Reads the rows with an order of at least `from`. It may have ended on return.
  TableCopy(std::shared_ptr<const CopyForm> form, std::int64_t from, Sources sources);

  const CopyForm& form() const { return *form_; }
  std::int64_t from() const { return from_; }
  End end() const { return end_; }
  // After End::unsuitable: the position of the string column that was the cause.
  std::optional<std::uint32_t> unshared() const { return unshared_; }

  // For the same partitions as ever. The version has each of them at some index that it was given, and at least at
  // the one that it is given now. Nothing if there is no such version.
  std::optional<CopyVersion> catch_up(Sources sources);
  // The highest order that it has had.
  std::int64_t newest();
  // Rows before `from` are no longer wanted. If room is short, pages forget their sorted forms too.
  void trim(std::int64_t from);

 private:
  struct Mark {
    Bookmark rows;
    LogIndex index;
    std::uint64_t taken = 0;  // Rows, ever.
  };

  // Orders from which a source has lost rows.
  struct Hole {
    std::size_t source = 0;
    Range orders;
  };

  RowSelector select(Range window) const;
  End load(Sources sources);
  End follow(const Source& source, std::size_t at, LooseRows& fresh, std::vector<Hole>& holes);
  End collect(RowSelector& selector, std::size_t source, LooseRows& into);
  End mend(std::span<const Hole> holes, Sources sources, LooseRows& fresh);
  void remove_rows(CopyVersion::Page& page, std::span<const Hole> holes, std::span<Range> removed);
  End take(LooseRows& fresh);
  void append(const LooseRows& fresh, std::uint32_t row);
  void seal(CopyVersion::Page& open);
  void reckon_shares();
  bool disordered() const;

  const std::shared_ptr<const CopyForm> form_;
  std::atomic<std::int64_t> from_;
  std::atomic<End> end_ = End::none;
  std::optional<std::uint32_t> unshared_;  // Set before end_.

  std::mutex mutex_;  // Guards the rest.
  CopyVersion version_;
  std::vector<Mark> marks_;  // By source.
  std::optional<RowSelector> follower_;
  std::uint32_t open_zones_ = 0;  // Of the next page to be opened.
  std::uint64_t debt_rows_ = 0;   // Rewritten for removals, less what the orders since have made up for.
  std::int64_t late_below_ = Range::all().min;
};

}  // namespace th::rows
