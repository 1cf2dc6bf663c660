#pragma once

#include <span>

#include "ingest/formats/row_numbers.h"
#include "partition/old_claim.h"

// Releases before 0.7.0 made a row's `_digest` from the values of all rows up to it. That serves only the repeat of a
// body that such a release took, which must meet its own rows.
namespace th {

struct OldRun {
  std::uint64_t rows = 0;
  std::uint64_t digest = 0;
  std::uint64_t check = 0;  // A second hash. The first can be equal for short texts in neighbouring columns.

  static OldRun start(const std::optional<std::string>& source);
  // Leading columns of a row give the digest that it had before the table gained the others.
  void append(const Schema& schema, std::span<const Value> row);
  FileMark mark() const { return {rows, digest, check}; }
};

}  // namespace th
