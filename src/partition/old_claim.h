#pragma once

#include <optional>
#include <span>

#include "rows/column/schema.h"

// Releases 0.4.0 to 0.6.0 knew a file by its content, and kept a claim beside its first row. No claim is made any more.
namespace th {

// The first rows of a file, in a table that numbers its rows. `check` is a second hash of what `digest` hashes.
struct FileMark {
  std::uint64_t rows = 0;
  std::uint64_t digest = 0;
  std::uint64_t check = 0;

  bool operator==(const FileMark&) const = default;
};

// Says which one file the rows from `base` to `end` belong to, whether or not they are stored. It is kept beside the
// file's first row, and goes when that row is deleted or expires.
struct SourceClaim {
  FileMark base;  // The first row, or the last of those that were stored without a claim.
  FileMark end;

  bool operator==(const SourceClaim&) const = default;
};

struct SourceSwap {
  std::optional<SourceClaim> expected;
  std::optional<SourceClaim> wanted;  // Nothing fails whatever is there.
  // The claim then lasts as long as the stored first row, whose time may have been corrected. False in the entries of
  // release 0.4.0, which keep their effect.
  bool lasts_with_row = false;
};

// Stands for a row's primary key. It is stored, so its arithmetic is fixed for ever.
struct SourceKey {
  std::int64_t partition_token = 0;
  std::int64_t hash = 0;
};
SourceKey source_key(const Schema& schema, std::span<const Value> row);

}  // namespace th
