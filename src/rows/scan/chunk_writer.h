#pragma once

#include "base/lent_texts.h"
#include "rows/column/scan_spec.h"
#include "rows/scan/row_list.h"

namespace th::rows {

// Writes chunks (tallyhost/abi/chunk.h) into a buffer that the guest may change between chunks, so nothing that is read
// back from it decides where to write. A chunk is made either by append() or by gather(). One thread.
//
// The guest can read all of its buffer, so a finished chunk holds no byte of any row but those of its scan.
class ChunkWriter {
 public:
  // The shape outlives the writer.
  ChunkWriter(const Shape& shape, std::span<const std::uint32_t> positions, const ScanSpec& input);

  // Fails if the buffer cannot take a row.
  Result<> begin(std::span<std::byte> buffer);
  std::uint32_t rows() const { return rows_; }
  std::uint32_t room() const { return capacity_rows_ - rows_; }

  // Whether rows of these columns can be appended: all their strings have shared codes, or are lent.
  bool takes_runs(std::span<const ColumnView* const> views) const;
  // Whether they could be after lend(), which comes between chunks and lasts until the next. The views' strings
  // outlive that. With no views, nothing is lent.
  bool can_lend(std::span<const ColumnView* const> views) const;
  void lend(std::span<const ColumnView* const> views);
  // There is room for the piece.
  void append(std::span<const ColumnView* const> views, const Piece& piece);
  enum class Texts : std::uint8_t { distinct, repeated };
  // Takes as many rows as fit from the list, and at least one. It is quicker if a string may have several codes.
  void gather(RowList& list, Texts texts);

  // Returns the number of rows. Fails if a narrowed column has had a value that does not fit.
  Result<std::uint32_t> finish();

 private:
  struct Output {
    std::uint32_t first_value() const;

    ColumnType type = ColumnType::int64;
    std::uint8_t width = 0;
    bool nullable = false;
    const SharedDictionary* dictionary = nullptr;
    const Column* narrowed = nullptr;
    std::uint32_t values = 0;  // Offsets in the buffer, like the next two.
    std::uint32_t nulls = 0;
    std::uint32_t texts = 0;  // Room for the strings and their bounds.
    std::uint32_t codes = 0;  // In the current chunk. Zero while its rows have the codes of the SharedDictionary.
    LentTexts lent;
  };

  void lay_out(std::size_t buffer_bytes);
  std::size_t gather_texts(const RowList& list, std::span<const RowList::Entry> entries, std::size_t column,
                           Texts texts);
  void gather_numbers(const RowList& list, std::span<const RowList::Entry> entries, std::size_t column);
  void write_shared_texts(Output& output);

  absl::InlinedVector<Output, 4> outputs_;
  std::span<std::byte> buffer_;
  std::uint32_t capacity_rows_ = 0;
  std::uint32_t text_room_bytes_ = 0;
  std::uint32_t rows_ = 0;
  const Column* too_wide_ = nullptr;
  std::uint32_t tried_rows_ = UINT32_MAX;  // A few more than had room for their strings in the last gather().
  // Scratch space of gather_texts().
  Numbering<std::string_view> distinct_;
  std::vector<std::string_view> texts_;
  std::vector<std::uint32_t> numbers_;
};

}  // namespace th::rows
