#pragma once

#include <optional>
#include <span>

#include "rows/schema.h"

// A table for files without a unique key has two more int64 columns in its primary key, which the reader fills: the
// row's number in its file, and a digest of the values of all rows up to it. So a file that is loaded again, or has
// grown at its end, repeats its keys, and another file has other keys from its first different row on.
namespace th {

inline constexpr std::string_view kRowColumn = "_row";
inline constexpr std::string_view kDigestColumn = "_digest";

// A run of rows. Stored keys rest on the digest, so its arithmetic is fixed for ever.
struct RowRun {
  std::uint64_t rows = 0;
  std::uint64_t digest = 0;

  void append(const Schema& schema, std::span<const Value> row);
  // The same as appending each row of `next`, so pieces of a file can be read in any order.
  void append(const RowRun& next);
};

// Positions in a schema.
struct NumberingColumns {
  std::size_t row = 0;
  std::size_t digest = 0;
};
std::optional<NumberingColumns> numbering_columns(const Schema& schema);

// The schema that a file must fit, in which those two columns may be left out.
Schema as_in_files(Schema schema);

}  // namespace th
