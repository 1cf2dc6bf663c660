#pragma once

#include <map>

#include "ingest/row_numbers.h"

namespace th {

// What a search knows a row by: its `_digest`, or in a table without one, a hash of its primary key.
std::uint64_t search_digest(const Schema& schema, std::span<const Value> row);

struct StoredRow {
  std::uint64_t digest = 0;
  RowHashes hashes;
};

// Rows that are to be looked for in a table, and then those of them that it holds. It does no I/O.
class RowSearch {
 public:
  // Rows that are looked for in one partition, and few enough for one message and its answer.
  struct Sought {
    PartitionId partition;
    std::uint64_t first_row = 0;
    std::uint64_t last_row = 0;
    std::size_t size_bytes = 0;
    abi::Values keys;  // Sorted and distinct, after finish().
    std::vector<std::uint64_t> digests;
  };

  // `number` is its `_row`, if the table has one. `digest` takes the place of its own.
  PartitionId seek(const Schema& schema, std::span<const Value> row, std::uint64_t number, std::uint64_t digest,
                   std::uint32_t partitions);
  void finish();
  std::size_t size_bytes() const { return sought_bytes_; }
  std::vector<Sought> take_sought() { return std::exchange(sought_, {}); }

  void note_stored(std::vector<StoredRow> rows);
  bool found_any() const { return !stored_.empty(); }
  const StoredRow* find(std::uint64_t digest) const;
  bool has(std::uint64_t digest) const { return find(digest) != nullptr; }

 private:
  std::vector<Sought> sought_;
  std::map<PartitionId, std::size_t> filling_;  // Places in sought_.
  std::size_t sought_bytes_ = 0;
  std::vector<StoredRow> stored_;  // Sorted by digest.
};

}  // namespace th
