#pragma once

// One page of a key file (docs/formats/keys.md).

#include <atomic>

#include "rows/column/column.h"
#include "rows/column/row_set.h"
#include "rows/column/shape.h"

namespace th::rows {

// The token_of() of each key, ascending and distinct.
void sorted_tokens(const abi::Values& keys, std::vector<std::int64_t>& tokens);

// Starts a page with its keys. `counts` has the number of rows of each token, and `rows` their numbers in the file's
// blocks, ascending for each token.
Bytes begin_key_page(std::span<const std::int64_t> tokens, std::span<const std::int64_t> counts,
                     std::span<const std::int64_t> rows);
// Whether the values of a column are stored in a page. Those of an integer key follow from the tokens.
bool stored_in_key_page(const Shape& shape, std::uint32_t position);
void add_to_key_page(const ColumnValues& column, ColumnType type, Bytes& page);

// The dead rows of a key file's blocks. A few, as replaces leave them, are quicker to find from a list.
class DeadInFile {
 public:
  struct Part {
    Run rows;       // Of one block, by the file's numbers.
    DeadRows dead;  // By the block's.
    bool operator==(const Part& other) const { return rows.begin == other.rows.begin && dead == other.dead; }
  };

  // The parts follow each other from row 0. `earlier` is null or of the same file, and spares listing what it shares.
  DeadInFile(std::vector<Part> parts, const DeadInFile* earlier);
  std::span<const Part> parts() const { return parts_; }
  bool empty() const { return listed_ && listed_->empty(); }

 private:
  friend class KeyPage;

  std::vector<Part> parts_;
  std::optional<std::vector<std::uint32_t>> listed_;  // Ascending. Nothing if they are too many.
};

// The rows of some neighbouring tokens, or a part of those of one, decoded. A *place* is a row's position in the page.
// Immutable, and safe from any thread.
class KeyPage {
 public:
  // Safe on any bytes. `positions` are the file's columns, and `file_rows` the rows of its blocks.
  static Result<std::shared_ptr<const KeyPage>> decode(std::string_view bytes, const Shape& shape,
                                                       std::span<const std::uint32_t> positions,
                                                       std::uint32_t file_rows);

  Run places_of(std::int64_t token) const;
  // For each place, the row's number in the file's blocks.
  const Packed& rows() const { return rows_; }
  // `index` counts among the file's columns.
  const ColumnView& column(std::size_t index) const { return columns_[index].view(); }

  // Different strings may share a token, so the places of one may hold rows of other keys. This clears their bits.
  // `keys` are sorted.
  void keep_keys(Run places, const abi::Values& keys, std::uint64_t* mask) const;
  bool has_text_keys() const { return text_keys_ != nullptr; }
  // Clears the bits of the places, all of one token, whose rows are dead.
  void clear_dead(Run places, const DeadInFile& dead, std::uint64_t* mask) const;

  std::size_t size_bytes() const;
  void mark_used() const {
    if (!used_.load(std::memory_order_relaxed)) used_.store(true, std::memory_order_relaxed);
  }
  // Returns the old mark of use.
  bool clear_used() const { return used_.exchange(false, std::memory_order_relaxed); }

 private:
  struct Key {
    std::int64_t token = 0;
    Run places;
  };

  Result<> read_keys(std::string_view& bytes, std::uint32_t file_rows);
  ColumnValues integer_keys() const;

  mutable std::atomic<bool> used_ = false;
  std::vector<Key> keys_;
  std::vector<OwnedColumn> columns_;
  const ColumnView* text_keys_ = nullptr;  // Null if the keys are integers.
  Packed rows_;
  Buffer row_storage_;
};

}  // namespace th::rows
