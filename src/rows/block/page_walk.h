#pragma once

#include <absl/functional/function_ref.h>

#include "rows/block/block_reader.h"

namespace th::rows {

// Goes through the pages of one block that hold the rows of a window, from the last to the first. A column of a page is
// loaded only when it is asked for. Pages that are not cached are cut to those rows. One thread.
class PageWalk {
 public:
  // The block outlives the walk. Only `rows` of the window are walked.
  Result<> open(const Block& block, Run rows, Range window, Caching caching);
  // Like open() without caching, and reads all that the walk needs of these columns. It is of use only if no read
  // missed.
  Result<> fetch(const Block& block, Run rows, Range window, std::span<const std::uint32_t> positions, Misses& misses);
  void close();

  bool is_open() const { return reader_ != nullptr; }
  bool has_more() const { return rest_.size() > 0; }
  // Moves to the next page, and returns the window's rows in it, counted from the page's first.
  Run next();
  // In the block, of the current page.
  std::uint32_t first_row() const { return page_.begin; }

  // Of the current page. With `ahead`, a read takes in the next pages as well. A page that is cut may lack
  // all rows but `only`, which is asked if that would spare work.
  Result<const ColumnView*> column(
      std::uint32_t position, bool ahead, absl::FunctionRef<OnlyRows()> only = [] { return OnlyRows(); });
  // Keeps the columns of the current page alive.
  std::shared_ptr<const void> owner() const;

 private:
  struct Slot {
    Page page;  // The current one, once it has been asked for.
    StoredStrips stored;
  };

  Slot& slot_of(std::uint32_t position);

  std::unique_ptr<BlockReader> reader_;
  const BlockSummary* summary_ = nullptr;
  bool is_cut_ = false;
  Run rest_;
  Run page_;
  absl::InlinedVector<Slot, 4> slots_;  // One for each position that was ever asked for.
};

}  // namespace th::rows
