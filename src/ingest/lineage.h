#pragma once

#include <map>

#include "ingest/read_rows.h"

namespace th {

// One row that was numbered by its content, and the digest of the rows before it.
struct Link {
  std::uint64_t row = 0;
  std::uint64_t digest = 0;
  std::uint64_t digest_before = 0;
};

struct StoredRow {
  std::uint64_t digest = 0;
  RowHashes hashes;
};

// The rows of one body that were numbered by their content, and which of them a table holds. It does no I/O.
//
// Two files that start alike get the same keys for those rows. Say that a table holds `coffee, coffee, tea`. Of the
// file `coffee, coffee, cake`, the first two rows seem to be stored. The stored third row shows that they are another
// file's: it follows them, and is not cake. Such a place is a fork. If nothing followed them, the file would have
// grown.
class Lineage {
 public:
  // The rows of one partition that are looked for.
  struct Sought {
    abi::Values keys;  // Sorted and distinct, after finish().
    std::vector<std::uint64_t> digests;
  };

  // With `altered`, it also looks for the rows under the digests that they had before the table gained columns.
  void add(const Schema& schema, const ReadRow& row, std::uint32_t partitions, bool altered);
  // Takes the body's rows once more, as they read under other options. At the first one that gets another digest, it
  // looks for that too, and gives true.
  bool add_other_reading(const Schema& schema, const ReadRow& row, std::uint32_t partitions,
                         std::span<const std::string_view> options);
  void finish();

  bool empty() const { return links_.empty(); }
  std::size_t size_bytes() const;
  std::uint64_t first_row() const { return links_.front().row; }
  std::uint64_t last_row() const { return links_.back().row; }
  std::map<PartitionId, Sought> take_sought() { return std::exchange(sought_, {}); }

  // Takes the rows that were found. Refuses rows that are stored under other digests, or whose digests other rows have.
  Result<> note_stored(std::vector<StoredRow> rows);
  // The places at which a fork would keep this body from being inserted, or from being deleted whole. Sorted by row.
  std::vector<Link> places_to_check(bool deleting) const;

  // Two files that come at once both find nothing stored. So each commits the partition of its first row last: the one
  // that then finds more of its rows there than it expected comes second, and can see all of the other.
  PartitionId opening_partition() const { return opening_; }
  // How many it expects there. Nothing if the first row was stored already, or is not in this body.
  std::optional<std::uint64_t> stored_in_opening() const;
  // Those of all rows but the first.
  std::vector<Link> later_places() const;

 private:
  struct Older {
    Link link;
    std::uint64_t digest = 0;
    std::string how;      // In which way the table holds the rows, if it has this digest.
    std::string options;  // Those that read them so.
  };

  PartitionId seek(const Schema& schema, std::span<const Value> row, std::uint64_t digest, std::uint32_t partitions);
  void add_older(const Schema& schema, NumberingColumns numbering, const ReadRow& row, std::uint32_t partitions);
  const StoredRow* find_stored(std::uint64_t digest) const;
  bool is_stored(std::uint64_t digest) const { return find_stored(digest) != nullptr; }

  std::vector<Link> links_;
  std::vector<RowHashes> hashes_;  // Beside the links.
  std::map<PartitionId, Sought> sought_;
  std::size_t sought_bytes_ = 0;
  PartitionId opening_;
  std::vector<std::uint64_t> opening_digests_;
  std::uint64_t stored_in_opening_ = 0;
  std::vector<Older> older_;
  std::size_t columns_with_values_ = 0;  // No row so far has a value in a later column.
  std::vector<StoredRow> stored_;        // Sorted by digest.
};

}  // namespace th
