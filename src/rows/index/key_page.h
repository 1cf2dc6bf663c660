#pragma once

// One page of a key file (docs/internals/formats/keys.md).

#include <absl/container/inlined_vector.h>

#include "rows/column/column.h"
#include "rows/column/kernels.h"
#include "rows/column/search.h"
#include "rows/column/shape.h"

namespace th::rows {

// The token_of() of each key, ascending and distinct.
void sorted_tokens(const abi::Values& keys, std::vector<std::int64_t>& tokens);

// Whether the values of a key column follow from its tokens, so that pages need not store them.
bool tokens_tell(const Shape& shape, std::uint32_t key_position);

// Starts a page with its keys. `counts` has the number of rows of each token, and `rows` their numbers in the file's
// blocks, ascending for each token.
Bytes begin_key_page(std::span<const std::int64_t> tokens, std::span<const std::int64_t> counts,
                     std::span<const std::int64_t> rows);
// Adds numbers, or codes of the file's texts. `nulls` may be empty.
void add_to_key_page(std::span<const std::int64_t> numbers, std::span<const std::int64_t> nulls, Bytes& page);
// Adds a column that can only be decoded whole, as in a block.
void add_whole_to_key_page(const ColumnValues& column, ColumnType type, Bytes& page);

// What all pages of a file share of one of their columns.
struct KeyColumn {
  ColumnType type = ColumnType::int64;
  SharedDictionary* dictionary = nullptr;
  // If the file has few distinct strings: those, and for each code in the pages the code that this gives it.
  std::optional<OwnedColumn> texts;
  std::vector<std::uint8_t> codes;

  // There are at most 256 texts. The shape outlives the result.
  static KeyColumn of(const Shape& shape, std::uint32_t position, std::span<const std::string> texts);
};

// The rows of some neighbouring tokens, or a part of those of one. A *place* is a row's position in the page. Only the
// places that are asked for are decoded, into buffers that serve page after page. Safe on any bytes. One thread.
class KeyPage {
 public:
  // Forgets the page, and returns room for the bytes of the next.
  std::span<char> room(std::size_t size_bytes);
  // Once those are there. The columns outlive their use.
  Result<> open(std::span<const KeyColumn> columns);

  // Those of the token's rows that are among `rows`.
  Run places_of(std::int64_t token, Run rows) const;
  // For each place, the row's number in the file's blocks.
  const Frame& rows() const { return rows_; }

  // Views start at this place, a little before the first that was asked for.
  static std::uint32_t first_viewed(Run places) { return places.begin / 8 * 8; }
  // `index` counts among the file's columns. The view lasts until that column is next asked for other places.
  Result<const ColumnView*> view(std::size_t index, Run places);

 private:
  struct Column {
    Frame values;
    Frame nulls;
    std::string_view whole;  // In place of those two, unless it is empty.
    std::optional<OwnedColumn> decoded;
    Run viewed;
    ColumnView view;
    Buffer value_storage;
    Buffer null_storage;
  };

  Buffer bytes_;
  std::size_t size_bytes_ = 0;
  std::span<const KeyColumn> shared_;
  Frame tokens_;
  Frame ends_;
  Frame rows_;
  absl::InlinedVector<Column, 5> columns_;
};

}  // namespace th::rows
