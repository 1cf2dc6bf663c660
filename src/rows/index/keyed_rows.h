#pragma once

#include <absl/container/inlined_vector.h>

#include "rows/block/cached_block.h"
#include "rows/index/key_places.h"
#include "rows/index/key_span.h"

namespace th::rows {

class KeyFiles;

// Finds the rows of some keys in a table's blocks, one source of columns after another: the pages of key files, and
// then the blocks that are in none. A key is a value of the partition column, or of an indexed one. One thread.
class KeyedRows {
 public:
  struct Wanted {
    std::uint32_t key_position = 0;
    const abi::Values* keys = nullptr;  // Sorted, distinct and of the column's kind.
    Range window;
    std::span<const std::uint32_t> positions;
    SpanTaker* taker = nullptr;  // May be null.
  };

  // All that the arguments point to outlives the scan.
  void open(const TableVersion& version, const Wanted& wanted);
  // Once a scan has ended, for a span that its taker has taken.
  void open(const KeySpan& span) { spans_due_.push_back(span); }
  // Moves to the next source that has such rows inside the window, sets a view for each position, and returns the rows.
  // There are none only at the end. Where the key is nullable, they include nulls if zero or "" is a key.
  Result<Run> next(std::span<const ColumnView*> views);

  // Whether those may hold rows that are dead or of other keys, and the means to clear their bits.
  bool thins() const { return text_keys_ != nullptr || !dead_.complete || !dead_.listed.empty(); }
  void thin(Run run, std::uint64_t* mask) const;
  // Keeps the views alive.
  std::shared_ptr<const void> owner() const;

 private:
  struct HeldPage {
    std::shared_ptr<const KeyFile> file;  // Null unless the page has been read.
    std::uint32_t index = 0;
    KeyPage page;
  };

  const Shape& shape() const { return *version_->layout->shape; }
  const Segment& segment(std::uint32_t at) const { return version_->layout->segments[at]; }
  bool in_page() const { return span_.file != nullptr; }

  void prefetch_sources() const;
  Result<> plan_file(const KeyCover::Entry& entry);
  Result<> plan_rows_of_file(const KeyCover::Entry& entry, Run rows, Run whole_blocks);
  void plan_blocks_of(const KeyCover::Entry& entry);
  Result<> plan_block(std::uint32_t at);
  Result<> plan_in_pieces(KeySpan span, Run whole_blocks);
  Result<> offer(const KeySpan& span);

  void leave();
  bool choose_columns(const KeyCover::Entry& entry);
  Result<> pin(std::uint32_t at);
  DeadKeys::Among dead_among(const KeySpan& span);
  bool has_keys(std::uint32_t at) const;
  bool wants_excerpt(std::uint32_t at);
  Result<Run> enter_page(std::span<const ColumnView*> views);
  void fall_back_on_blocks(const Error& cause);
  Result<Run> enter_block(std::span<const ColumnView*> views);
  Result<Run> enter_excerpt(const SegmentRows& due, std::span<const ColumnView*> views);

  const TableVersion* version_ = nullptr;
  Wanted wanted_;
  std::span<const std::int64_t> tokens_;  // Ascending.
  std::vector<std::int64_t> text_tokens_;
  std::vector<std::uint64_t> text_hashes_;  // For each of those, SpanName::texts_hash.
  KeyFiles* files_ = nullptr;
  std::shared_ptr<const KeyCover> cover_;
  std::span<const KeyCover::Entry> files_due_;
  absl::InlinedVector<SegmentRows, 8> blocks_due_;  // With no rows where no file has listed them.
  absl::InlinedVector<KeySpan, 8> spans_due_;

  // What was last looked up, with the file or the segment that it is of.
  const KeyCover::Entry* columns_file_ = nullptr;
  absl::InlinedVector<std::uint32_t, 8> columns_;  // For each position, which of the file's columns it is.
  std::optional<std::uint32_t> pinned_segment_;
  std::shared_ptr<CachedBlock> pinned_;
  const KeyIndex* index_ = nullptr;
  const void* dead_keys_source_ = nullptr;
  std::shared_ptr<const DeadKeys> dead_keys_;
  std::shared_ptr<HeldPage> held_;
  const KeyCover::Entry* broken_file_ = nullptr;

  // Of the current source.
  KeySpan span_;
  std::shared_ptr<const void> excerpt_;
  std::uint32_t first_place_ = 0;  // Where the views start.
  ColumnView token_view_;
  const ColumnView* text_keys_ = nullptr;  // Set if each row's key must be checked.
  DeadKeys::Among dead_;
};

}  // namespace th::rows
