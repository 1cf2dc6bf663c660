#pragma once

#include <absl/container/inlined_vector.h>

#include "rows/block/cached_block.h"
#include "rows/index/key_cover.h"

namespace th::rows {

// Finds the rows of some partition keys in a table's blocks, one source of columns after another: the pages of key
// files, and then the blocks that are in none. One thread.
class KeyedRows {
 public:
  // `keys` are sorted, distinct and of the partition column's kind. All arguments outlive the scan.
  void open(const TableVersion& version, const abi::Values& keys, Range window,
            std::span<const std::uint32_t> positions);
  // Moves to the next source that has such rows inside the window; false at the end. It sets a view for each position,
  // and adds runs, none of them empty, to `runs`, which is empty.
  Result<bool> next(std::span<const ColumnView*> views, std::vector<Run>& runs);

  // Whether the runs may hold rows that are dead or of other keys, and the means to clear their bits.
  bool thins() const {
    return page_ != nullptr ? page_->has_text_keys() || !entry_->dead->empty()
                            : dead_ != nullptr || key_column_ != nullptr;
  }
  void thin(Run run, std::uint64_t* mask) const;
  // Keeps the views alive.
  const std::shared_ptr<const void>& owner() const { return owner_; }

 private:
  const Shape& shape() const { return *version_->layout->shape; }
  void leave();
  Result<> enter_file(const KeyCover::Entry& entry);
  Result<> list_wanted_rows();
  void enter_page(KeyFile::Found found, std::span<const ColumnView*> views, std::vector<Run>& runs);
  Result<> enter_block(std::size_t segment, std::span<const ColumnView*> views, std::vector<Run>& runs);
  Result<> enter_excerpt(const Segment& segment, std::span<const ColumnView*> views, std::vector<Run>& runs);

  const TableVersion* version_ = nullptr;
  const abi::Values* keys_ = nullptr;
  std::span<const std::int64_t> tokens_;  // Ascending.
  std::vector<std::int64_t> text_tokens_;
  Range window_;
  std::span<const std::uint32_t> positions_;
  std::shared_ptr<const KeyCover> cover_;
  std::span<const KeyCover::Entry> files_due_;
  absl::InlinedVector<std::uint32_t, 8> segments_due_;

  // Of the current key file.
  const KeyCover::Entry* entry_ = nullptr;
  absl::InlinedVector<std::uint32_t, 8> columns_;  // For each position, which of the file's columns it is.
  absl::InlinedVector<Run, 4> wanted_rows_;        // Those of the window, by the file's numbers, ascending.
  std::vector<KeyFile::Found> pages_due_;

  // Of the current source.
  std::shared_ptr<const void> owner_;
  const KeyPage* page_ = nullptr;
  const KeyIndex* key_index_ = nullptr;
  const ColumnView* key_column_ = nullptr;  // Set if each row's key must be checked.
  const RowSet* dead_ = nullptr;
};

}  // namespace th::rows
