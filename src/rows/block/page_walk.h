#pragma once

#include "rows/block/block_reader.h"

namespace th::rows {

// Goes through the pages of one block that hold the rows of a window, from the last to the first. A column of a page is
// loaded only when it is asked for. One thread.
class PageWalk {
 public:
  // The block outlives the walk. It will be asked for this many columns, each under a slot of its own.
  // `passing` is as for a BlockReader.
  // Only `rows` of the window are walked.
  Result<> open(const Block& block, Run rows, Range window, std::size_t slots, PassingPages* passing);
  void close();

  bool is_open() const { return reader_.has_value(); }
  bool has_more() const { return rest_.size() > 0; }
  // Moves to the next page, and returns the window's rows in it, counted from the page's first.
  Run next();
  // In the block, of the current page.
  std::uint32_t first_row() const { return page_ * reader_->page_rows(); }

  // Of the current page. With `ahead`, a read takes in the next pages as well.
  Result<const ColumnView*> column(std::size_t slot, std::uint32_t position, bool ahead);
  // Keeps the columns of the current page alive.
  std::shared_ptr<const void> owner() const;

 private:
  struct Slot {
    Page page;  // The current one, once it has been asked for.
    StoredPages stored;
  };

  std::optional<BlockReader> reader_;
  std::uint32_t columns_ = 0;  // Of the block.
  Run rest_;
  std::uint32_t first_page_ = 0;
  std::uint32_t page_ = 0;
  std::vector<Slot> slots_;
};

}  // namespace th::rows
