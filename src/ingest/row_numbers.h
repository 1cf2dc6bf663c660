#pragma once

#include <optional>
#include <span>

#include "partition/old_claim.h"
#include "rows/schema.h"

// A table for files without a unique key has two more int64 columns in its primary key, which the reader fills: the
// row's number in its file, and a digest of the values of all rows up to it. So a file that is loaded again, or has
// grown at its end, repeats its keys, and another file has other keys from its first different row on. What keeps two
// files from sharing the rows before that is in ownership.h.
namespace th {

inline constexpr std::string_view kRowColumn = "_row";
inline constexpr std::string_view kDigestColumn = "_digest";

// Positions in a schema.
struct NumberingColumns {
  std::size_t row = 0;
  std::size_t digest = 0;
};
std::optional<NumberingColumns> numbering_columns(const Schema& schema);

// A run of rows. Stored keys rest on the digest, so its arithmetic is fixed for ever.
struct RowRun {
  std::uint64_t rows = 0;
  std::uint64_t digest = 0;
  std::uint64_t check = 0;  // The same polynomial in RowHashes::check.

  FileMark mark() const { return {rows, digest, check}; }
  // Leading columns of a row give the digest that it had before the table gained the others.
  void append(const Schema& schema, std::span<const Value> row);
  // The same as appending each row of `next`, so pieces of a file can be read in any order.
  void append(const RowRun& next);
};

// What a row adds to a digest, and a second hash of the same values. The first can be equal for rows that differ by
// short texts in neighbouring columns. The second is stored only in a SourceClaim.
struct RowHashes {
  std::uint64_t in_digest = 0;
  std::uint64_t check = 0;
  std::uint64_t empty_texts = 0;  // Of the columns that have one. To the other two, it is the same as no value.

  bool operator==(const RowHashes&) const = default;
};
RowHashes hashes_of(const Schema& schema, std::span<const Value> row);

// Whether a stored row was numbered as the next one after `before`, under all or the first of its columns. A row whose
// values have been changed since follows nothing.
bool follows(const RowRun& before, const Schema& schema, std::span<const Value> stored);

// For each column, what the row added to a digest while the table ended with that column.
void hashes_by_column(const Schema& schema, NumberingColumns numbering, std::span<const Value> row,
                      std::vector<std::uint64_t>& hashes);

// A table gains only nullable columns, at its end. This numbers rows as it did before it gained each of those.
class NarrowerRuns {
 public:
  NarrowerRuns() = default;
  // The table numbers its rows, and outlives it.
  NarrowerRuns(const Schema& schema, const RowRun& start);

  void append(std::span<const Value> row);
  // One for each of those columns, in their order. They have no `check`.
  std::span<const RowRun> runs() const { return runs_; }
  // The last column that counts in runs()[at].
  const Column& last_column(std::size_t at) const { return schema_->columns[fewest_columns_ + at - 1]; }

 private:
  const Schema* schema_ = nullptr;
  NumberingColumns numbering_;
  std::size_t fewest_columns_ = 0;
  std::vector<RowRun> runs_;
  std::vector<std::uint64_t> by_column_;  // Of the last row.
};

// These show which stored row comes after which, without the file. A row comes after the row with the number before its
// own if one of the traces that it wants is among those that the other leaves. That holds in a file unless the row has
// been changed, and always in a keyed body.
std::array<std::uint64_t, 2> traces_left(std::uint64_t row, std::uint64_t digest);
std::vector<std::uint64_t> traces_wanted(const Schema& schema, NumberingColumns numbering,
                                         std::span<const Value> stored);

// A hash that nobody can steer.
std::uint64_t strong_hash(std::string_view bytes);
// The digest of a row of a keyed write. It does not rest on values, so a repeat gets it under any later schema.
std::uint64_t keyed_digest(std::uint64_t write_hash, std::uint64_t row);

// The schema that a file must fit, in which those two columns may be left out.
Schema as_in_files(Schema schema);

}  // namespace th
