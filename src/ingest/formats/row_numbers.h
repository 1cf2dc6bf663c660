#pragma once

#include <optional>

#include "rows/column/schema.h"

// A table for rows without a unique key has two more int64 columns in its primary key, which the reader fills: the
// row's position in its source, and a hash of the source and that position. Neither rests on the row's values.
namespace th {

inline constexpr std::string_view kRowColumn = "_row";
inline constexpr std::string_view kDigestColumn = "_digest";

// Positions in a schema.
struct NumberingColumns {
  std::size_t row = 0;
  std::size_t digest = 0;
};
std::optional<NumberingColumns> numbering_columns(const Schema& schema);

// A hash that nobody can steer.
std::uint64_t strong_hash(std::string_view bytes);
// It differs from row to row, so that it can partition a table. Stored keys rest on it, so it is fixed for ever.
std::int64_t digest_of(std::uint64_t source_id, std::uint64_t position);
// Its inverse.
std::uint64_t source_id_of(std::int64_t digest, std::uint64_t position);

// The schema that a file must fit, in which those two columns may be left out.
Schema as_in_files(Schema schema);

}  // namespace th
