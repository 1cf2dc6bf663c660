#pragma once

#include "ingest/read_rows.h"
#include "ingest/row_search.h"
#include "rows/write_outcome.h"

namespace th {

// One row that was numbered by its content, and the digest of the rows before it.
struct Link {
  std::uint64_t row = 0;
  std::uint64_t digest = 0;
  std::uint64_t digest_before = 0;
  std::uint64_t check = 0;

  FileMark mark() const { return {row, digest, check}; }
};

// The rows of one body that were numbered by their content, and which of them a table holds. It does no I/O.
//
// Two files that start alike get the same keys for those rows. Say that a table holds `coffee, coffee, tea`. Of the
// file `coffee, coffee, cake`, the first two rows seem to be stored. The stored third row shows that they are another
// file's: it follows them, and is not cake. Such a place is a fork. If nothing followed them, the file would have
// grown.
class Lineage {
 public:
  Lineage() = default;
  explicit Lineage(const ReadOptions& options)
      : marks_(options.file_marks),
        only_stored_(options.only_stored),
        same_file_(options.same_file),
        look_(options.look) {}

  // With `altered`, it also looks for the rows under the digests that they had before the table gained columns.
  void add(const Schema& schema, const ReadRow& row, std::uint32_t partitions, bool altered);
  // The body's rows then come once more, as they read under these options. It looks for each that gets another digest,
  // since the first ones may have expired.
  void begin_other_reading(std::string_view options);
  void add_other_row(const Schema& schema, const ReadRow& row, std::uint32_t partitions, bool altered);

  bool empty() const { return links_.empty(); }
  std::size_t size_bytes() const;
  std::uint64_t first_row() const { return links_.front().row; }
  std::uint64_t last_row() const { return links_.back().row; }
  RowSearch& search() { return search_; }

  // After the search. Refuses rows that are stored under other digests, or whose digests other rows have.
  Result<> note_stored();
  // The places at which a fork would keep this body from being inserted, or from being deleted whole. Sorted by row.
  std::vector<Link> places_to_check(bool deleting) const;
  std::vector<Link> places_after(std::uint64_t row) const;
  // The first row that is stored with other values, or zero.
  std::uint64_t first_changed() const { return first_changed_; }
  bool all_stored() const { return all_stored_; }
  FileMark last_stored() const { return last_stored_; }  // Of no rows if none is.
  // The row at which the file goes on from what is stored of it. A later piece counts as following stored rows.
  std::optional<Link> first_after_stored() const;
  // The rows up to the last stored one as duplicates, and the others as inserted.
  WriteOutcome counts() const;

  bool same_file() const { return same_file_; }
  Look look() const { return look_; }
  bool only_stored() const { return only_stored_; }
  // Whether it has the first row of its file, and so has to do with the claim on that row.
  bool opens_file() const { return !empty() && first_row() == 1 && !only_stored_; }
  PartitionId first_partition() const { return first_partition_; }
  SourceKey first_key() const { return first_key_; }
  FileMark first_mark() const { return links_.front().mark(); }
  FileMark end_of_file() const;
  // Whether its file does. Refuses rows that differ under the same digest, and asks for a mark that it lacks.
  Result<bool> starts_with(const FileMark& start) const;

 private:
  struct Older {
    std::string how;                     // In which way the table holds the rows, if it has one of these digests.
    std::string options;                 // Those that read them so.
    Link parting;                        // The first row that gets another digest, as it is read now.
    std::vector<std::uint64_t> digests;  // Of that row, and of all or some later ones.
  };

  // The rows of one reading, as they were numbered while the table had only its first columns.
  struct Narrower {
    std::size_t columns = 0;
    std::size_t place = 0;  // In older_.
    RowRun run;
  };
  struct Reading {
    std::size_t place = 0;  // In older_, unless it is the present one.
    std::string options;
    std::size_t columns_with_values = 0;  // No row so far has a value in a later column.
    std::vector<Narrower> narrower;
  };

  // `row` is `link`'s, under the reading whose rows are coming.
  void add_narrower(const Schema& schema, NumberingColumns numbering, const ReadRow& row, const Link& link,
                    std::uint32_t partitions);

  std::vector<Link> links_;
  std::vector<RowHashes> hashes_;  // Beside the links.
  RowSearch search_;
  std::vector<FileMark> marks_;
  bool only_stored_ = false;
  bool same_file_ = false;
  Look look_ = Look::none;
  bool all_stored_ = true;
  FileMark last_stored_;
  std::uint64_t first_changed_ = 0;
  PartitionId first_partition_;
  SourceKey first_key_;
  std::vector<Older> older_;
  Reading reading_;
  std::vector<std::uint64_t> by_column_;  // Of the last row.
};

}  // namespace th
