#pragma once

#include "rows/column/search.h"
#include "rows/scan/row_selector.h"

namespace th::rows {

// Finds the rows of integer keys in several partitions at once. A key's rows are few, so the cost is that of the cache
// misses on the way to them; this takes each step for all partitions before the next, so that their misses overlap.
//
// It reads only what the row cache holds, and cannot fail. A partition that needs more is left to the RowSelector,
// which loads it for the next time. One thread.
class KeyScan {
 public:
  struct Target {
    const TableVersion* version = nullptr;
    std::span<const std::int64_t> tokens;  // Ascending.
  };

  // The selector has the columns and filters, and outlives this.
  explicit KeyScan(RowSelector& selector) : selector_(selector) {}

  // Forgets the earlier targets, and returns how many of these it looked at. What they point to outlives their scans.
  std::size_t locate(std::span<const Target> targets);
  // Moves to a located target, and returns at least the number of its rows; nothing if there is no such target.
  std::optional<std::uint64_t> open(const TableVersion& version, std::span<const std::int64_t> tokens);

  // As in RowSelector. All strings of the columns have shared codes.
  Piece next(std::uint32_t most_rows);
  std::span<const ColumnView* const> columns() const {
    return {views_.data() + first_view_, selector_.columns().size()};
  }

 private:
  struct Located {
    const TableVersion* version = nullptr;  // Null if it is left to the selector.
    std::span<const std::int64_t> tokens;
    std::uint32_t first_stretch = 0;
    std::uint32_t end_stretch = 0;
  };

  // A block or memory table of one target.
  struct Source {
    Located* target = nullptr;
    const Segment* segment = nullptr;  // Null for the memory table.
    std::shared_ptr<CachedBlock> cached;
    const Packed* sorted = nullptr;  // The order column, if the window cuts the block.
    std::optional<std::uint32_t> first_view;
  };

  // The rows of one key in a block, or all those of a memory table.
  struct Stretch {
    Source* source = nullptr;
    Run run;
    Search start;  // For the window's start, if that cuts the run.
  };

  bool list_sources(Located& target);
  void pin_blocks();
  void list_stretches(Source& source);
  void guess_starts();
  void cut_to_window(Stretch& stretch) const;
  bool list_views(Source& source);
  void fetch_first_rows() const;
  void fetch_ahead();
  bool apply_filters(const Source& source, Run run);

  RowSelector& selector_;
  absl::InlinedVector<Located, 32> targets_;
  absl::InlinedVector<Source, 128> sources_;
  absl::InlinedVector<Stretch, 128> stretches_;
  absl::InlinedVector<const ColumnView*, 384> views_;  // For each source with rows, the selector's positions.

  std::size_t next_target_ = 0;
  std::uint32_t stretch_ = 0;
  std::uint32_t end_stretch_ = 0;
  std::uint32_t row_ = 0;  // Of the current stretch, once it is begun.
  std::uint32_t first_view_ = 0;
  // The CPU was asked to fetch up to this row of this stretch, which is about this far ahead of the scan.
  std::uint32_t fetched_stretch_ = 0;
  std::uint32_t fetched_row_ = 0;
  std::int64_t lead_rows_ = 0;
  std::array<std::uint64_t, mask_words(RowSelector::kPieceRows)> mask_{};
};

}  // namespace th::rows
