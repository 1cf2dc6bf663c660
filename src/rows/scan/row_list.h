#pragma once

#include "base/memory_account.h"
#include "rows/column/numbering.h"
#include "rows/scan/row_selector.h"

namespace th::rows {

// Selected rows, listed one by one, for scans that cannot copy whole runs. It keeps the blocks of the first
// rows pinned, and copies the others, so that a long list does not take the row cache from other calls. It
// keeps the strings of a block of which it has many rows. Its memory is leased.
class RowList {
 public:
  struct Entry {
    std::uint32_t first_view = 0;  // Where the columns of the row's source start in views_.
    std::uint32_t row = 0;
  };

  void clear();
  Result<> add(const RowSelector& selector, const Piece& piece);

  // The rows not yet taken.
  std::span<const Entry> rest() const { return std::span(entries_).subspan(taken_); }
  void take(std::size_t rows) { taken_ += rows; }
  // `column` counts among the selector's columns.
  const ColumnView& view(Entry entry, std::size_t column) const { return views_[entry.first_view + column]; }

  enum class KeyOrder : std::uint8_t { any, ascending };

  // Brings together the rows with one value of the column `key`, and sorts each group by the columns `then_by`.
  Result<> group(std::size_t key, std::span<const std::size_t> then_by, KeyOrder order);

 private:
  void copy_last_source(std::size_t columns);
  void number_texts(std::size_t key, std::size_t begin, std::size_t end);
  ColumnView copy_of(const ColumnView& view, std::span<const std::uint32_t> rows, bool keeps_texts);
  Result<> lease(std::size_t rows, std::size_t groups);
  Result<std::uint32_t> number_groups(std::size_t key);
  void renumber_by_key(std::size_t key);
  void scatter(std::optional<std::size_t> leading);
  bool before(Entry left, Entry right, std::span<const std::size_t> columns) const;

  MemoryAccount::Lease lease_;
  std::vector<Entry> entries_;
  std::size_t taken_ = 0;
  std::vector<ColumnView> views_;
  std::vector<std::shared_ptr<const void>> pins_;
  std::vector<std::shared_ptr<const void>> text_owners_;
  std::vector<const std::uint32_t*> kept_bounds_;  // By column: those of the last of them.
  std::vector<Buffer> copies_;
  std::uint64_t copied_bytes_ = 0;
  std::uint64_t last_source_ = 0;
  std::size_t last_source_begin_ = 0;  // In entries_.

  // Scratch space of group().
  Numbering<std::int64_t> integer_keys_;
  Numbering<std::string_view> text_keys_;
  const std::uint32_t* numbered_bounds_ = nullptr;  // Of the dictionary that the next is for.
  std::vector<std::uint32_t> group_of_code_;
  std::vector<std::uint32_t> group_of_;
  std::vector<std::uint32_t> group_ends_;
  std::vector<Entry> grouped_;
  std::vector<std::int64_t> last_in_group_;
  std::vector<std::uint8_t> unsorted_;
};

}  // namespace th::rows
