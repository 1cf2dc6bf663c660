#pragma once

#include <absl/container/inlined_vector.h>

#include "rows/block/cached_block.h"
#include "rows/block/page_walk.h"
#include "rows/column/predicate.h"
#include "rows/column/scan_spec.h"
#include "rows/index/keyed_rows.h"
#include "rows/scan/portion.h"
#include "rows/version/table_version.h"

namespace th::rows {

using Positions = absl::InlinedVector<std::uint32_t, 8>;

// Selected rows that lie together in one block or in the memory table.
struct Piece {
  Run run;
  const std::uint64_t* mask = nullptr;  // Null if the whole run is selected.
  std::uint32_t selected = 0;
};

// Rows that are kept apart from their table: those of a run whose orders are in a range.
struct Stretch {
  std::shared_ptr<const std::vector<ColumnView>> columns;  // By position in the table. Only those read need be set.
  Run run;
  Range orders = Range::all();
};

// The filter whose values a scan without keys looks up in an index, or null.
const BoundFilter* indexed_filter(const Shape& shape, std::span<const BoundFilter> filters);
// Whether the filter only bounds the order column.
bool is_of_window(const Shape& shape, const BoundFilter& filter);

// Finds the rows of a table that a scan wants: the memory table first, then the blocks from the newest. Filters on the
// order column become a window, which prunes blocks and narrows runs by search; the others are applied to what is left.
// The newest blocks, which most scans read, are cached in whole columns, and the others in pages. Once it has warmed up
// it allocates nothing. One thread.
class RowSelector {
 public:
  // Short enough for the CPU to fetch all of the next piece while this one, or the guest, is at work.
  static constexpr std::uint32_t kPieceRows = 512;

  // `positions` are the columns to make available. The filters have passed check_filter().
  RowSelector(std::shared_ptr<const Shape> shape, std::span<const std::uint32_t> positions,
              std::span<const BoundFilter> filters);

  // Of the pages of all later scans.
  void set_caching(Caching caching) { caching_ = caching; }
  // For all later scans by key or by index. The taker may be null.
  void offer_spans_to(SpanTaker* taker) { taker_ = taker; }
  bool offers_spans() const { return taker_ != nullptr; }

  // Null `keys` means all rows. Otherwise they are sorted, distinct and of the partition column's kind.
  // `within` narrows the window.
  void open(const TableVersion& version, const abi::Values* keys, Range within = Range::all());
  // Once a scan has ended, for a span that was taken from it.
  void open(const KeySpan& span) { keyed_.open(span); }
  // For the live ones among these rows of a block, as far as they are in the window. The segment outlives the scan.
  Result<> open(const Segment& segment, Run rows);
  // For these rows in place of a version's. They outlive the scan.
  void open(std::span<const Stretch> stretches);
  // For these rows, whatever the filters' window. They outlive the scan, and serve no other.
  void open(std::span<Portion> portions);
  // For the memory table alone.
  void open_memory(const TableVersion& version, Range within);
  // The next piece, of at most `most_rows` rows, valid until the next call. It selects none only at the end.
  Result<Piece> next(std::uint32_t most_rows);

  const Shape& shape() const { return *shape_; }
  // Of the columns that it reads, for output or to filter.
  std::span<const std::uint32_t> positions() const { return positions_; }
  bool has_index() const { return indexed_position_.has_value(); }
  Range window() const { return whole_window_; }
  // The filters other than the window. `views` are those of positions().
  bool unfiltered() const { return predicates_.empty(); }
  void keep_passing(const ColumnView* const* views, Run run, std::uint64_t* mask);

  // These describe where the last piece lies.
  std::span<const ColumnView* const> columns() const { return {views_.data(), outputs_}; }
  std::shared_ptr<const void> owner() const;  // Keeps the columns alive.
  // Changes whenever the other two do.
  std::uint64_t source() const { return source_; }

 private:
  void fetch_ahead(Run wanted);
  Result<bool> next_run();
  void enter_stretch();
  void enter_apart(const ColumnView* columns, Run rows);
  Result<> enter_portion();
  void enter_group(Portion& portion);
  void enter_memory();
  void enter_memory(const MemoryTable& table, Range orders, Run rows);
  void leave();
  Result<> enter_block(const Segment& segment);
  Result<> enter_whole_columns(const Block& block, std::shared_ptr<CachedBlock> pinned, Run rows, Range window);
  Result<> enter_page();
  Result<> load_outputs(Run run, std::uint32_t selected);
  OnlyRows few_rows_of_page(Run run, std::uint32_t selected);
  bool apply_filters(Run run);

  std::shared_ptr<const Shape> shape_;
  std::size_t outputs_;
  Positions positions_;  // The outputs, then one for each predicate.
  absl::InlinedVector<Predicate, 1> predicates_;
  Range whole_window_ = Range::all();
  std::optional<std::uint32_t> indexed_position_;  // These two are of the indexed_filter(), which is also a predicate.
  abi::Values indexed_values_;
  SpanTaker* taker_ = nullptr;

  const TableVersion* version_ = nullptr;
  const abi::Values* keys_ = nullptr;
  KeyedRows keyed_;  // Takes the place of the blocks if there are keys.
  Range window_;     // Of the current scan.
  bool memory_due_ = false;
  std::size_t segments_due_ = 0;
  std::span<const Stretch> stretches_due_;
  std::span<Portion> portions_due_;
  std::uint64_t* selected_ = nullptr;  // That of the current portion.

  std::shared_ptr<CachedBlock> pinned_;
  Caching caching_ = Caching::on;
  PageWalk pages_;
  bool outputs_due_ = false;          // No row of the current page was selected yet, so only its filters are loaded.
  std::uint32_t fruitful_pages_ = 0;  // How many pages in a row had a selected row.
  std::uint64_t source_ = 0;
  absl::InlinedVector<const ColumnView*, 6> views_;  // For positions_.
  const ColumnView* key_column_ = nullptr;           // Set if each row's key must be checked.
  const Packed* order_column_ = nullptr;             // Set if each row must be checked against the window.
  const RowSet* dead_ = nullptr;
  std::uint32_t first_row_ = 0;  // In its block, of the current group.
  std::vector<Run> runs_;        // Still to read here, none empty.
  std::uint32_t fetched_ = 0;    // The row of the current run up to which the CPU was asked to fetch.
  std::vector<std::uint32_t> few_rows_;
  Mask mask_{};
};

}  // namespace th::rows
