#pragma once

#include "ingest/formats/read_rows.h"

namespace th {

// The number and the hash of some rows, by which a source's record knows them. The hash is a polynomial in the hashes
// of the rows, so the pieces of a file can be read in any order. It is stored, so its arithmetic is fixed for ever.
struct RowRun {
  std::uint64_t rows = 0;
  std::uint64_t hash = 0;

  void append(const RowRun& next);
  bool operator==(const RowRun&) const = default;
};

// Hashes rows as they were read, so a file's format and spelling do not count. Of a row with a key only that counts,
// since it alone decides whether the row is stored twice.
class RowHasher {
 public:
  // Only the first `columns` count, so that a column which the table has gained changes no earlier hash.
  RowHasher(const Schema& schema, std::size_t columns);

  std::uint64_t hash_of(const ReadRow& row);
  // That of a run of this row alone.
  std::uint64_t hash_alone(const ReadRow& row);
  void add(const ReadRow& row);
  const RowRun& run() const { return run_; }

 private:
  std::vector<std::uint8_t> of_keys_;  // Positions in the schema.
  std::vector<std::uint8_t> of_values_;
  Bytes spelled_;
  RowRun run_;
};

}  // namespace th
