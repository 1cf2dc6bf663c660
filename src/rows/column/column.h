#pragma once

#include <vector>

#include "rows/column/packed.h"
#include "rows/column/schema.h"
#include "rows/column/shared_dictionary.h"

namespace th {
class Lexicon;
}

namespace th::rows {

// One column of a block or a memory table, in the form that scans read. It owns nothing.
struct ColumnView {
  Packed values;  // Integers, floats through number_of(), or codes of strings. A null is 0, or the empty string.
  Packed nulls;   // 1 for a null.
  // Strings only: code c is text[bounds[c]] up to text[bounds[c + 1]]. Own codes are not those of the column's
  // SharedDictionary, and their strings may repeat.
  bool own_codes = false;
  std::uint32_t fixed_codes = 0;  // How many own codes there are, or 0 if there may come more.
  const std::uint32_t* bounds = nullptr;
  const char* text = nullptr;
  const Lexicon* lexicon = nullptr;  // Set if its own codes are the first of that.

  bool has_nulls() const { return nulls.width != 0 || nulls.base != 0; }
  bool is_null(std::size_t row) const { return nulls[row] != 0; }
  std::string_view text_at(std::size_t row) const {
    const auto code = static_cast<std::size_t>(values[row]);
    return {text + bounds[code], bounds[code + 1] - bounds[code]};
  }
  Value value_at(std::size_t row, ColumnType type) const;
};

// A column that was added to the table after the rows were stored.
const ColumnView& null_column();

// Floats are the same only if their bits are.
bool same_value(const Value& left, const Value& right);

// Ascending rows to read, or nothing for all.
using OnlyRows = std::optional<std::span<const std::uint32_t>>;

// One column as plain arrays: the form in which it is sorted, merged and encoded.
struct ColumnValues {
  std::vector<std::int64_t> numbers;    // As ColumnView::values.
  std::vector<std::int64_t> nulls;      // Empty if there are none.
  std::vector<std::string_view> texts;  // By code. They may repeat, or be unused.
  std::vector<std::shared_ptr<const void>> text_owners;

  static ColumnValues of(const ColumnView& view, std::uint32_t rows, ColumnType type);
  void append(ColumnValues&& more);
  // These rows, in this order.
  ColumnValues picked(std::span<const std::uint32_t> rows) const;
  // token_of() for each row.
  std::vector<std::int64_t> tokens() const;
  // Takes this column into each row's hash_key(), which starts as secret_seed().
  void mix_into(std::span<std::uint64_t> hashes) const;
};

// The token_of() of each row of a column.
struct CodedTokens {
  std::vector<std::int64_t> tokens;  // By code. They may repeat, or be unused.
  std::vector<std::int64_t> codes;   // By row.
};

// A ColumnView with the memory behind it.
class OwnedColumn {
 public:
  // `dictionary` is null unless the column holds strings, and outlives this.
  OwnedColumn(ColumnValues values, SharedDictionary* dictionary);
  OwnedColumn(std::span<const std::uint32_t> codes, std::shared_ptr<const Lexicon> lexicon);
  // The view points into the buffers, and its strings are those of `texts`.
  OwnedColumn(const ColumnView& view, Buffer values, Buffer nulls, std::shared_ptr<const OwnedColumn> texts)
      : view_(view), values_(std::move(values)), nulls_(std::move(nulls)), texts_(std::move(texts)) {}

  const ColumnView& view() const { return view_; }
  std::size_t size_bytes() const;
  // Of the strings that it shares with other pages.
  std::size_t borrowed_bytes() const;
  // Puts its rows, all of which are listed, in this order.
  void reorder(std::span<const std::uint32_t> rows);

 private:
  bool share_texts(ColumnValues& values, SharedDictionary& dictionary);
  void own_texts(const ColumnValues& values);

  ColumnView view_;
  Buffer values_;
  Buffer nulls_;
  std::shared_ptr<const OwnedColumn> texts_;
  std::shared_ptr<const Lexicon> lexicon_;
  std::vector<std::uint32_t> bounds_;
  std::vector<char> text_;
};

}  // namespace th::rows
