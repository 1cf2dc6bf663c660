#pragma once

#include "ingest/formats/old_numbers.h"
#include "ingest/formats/read_rows.h"
#include "rows/table/write_outcome.h"

namespace th {

// A key of a release before 0.3.0 does not say by which columns its body was numbered. In a table that is partitioned
// by `_digest`, what the partitions remember of the key can show it. It does no I/O.
//
// Say that the rows go to partitions 1 and 2 now, and went to 1 and 3 before the table had its last column. If
// partition 2 remembers the key, the body was numbered with that column. If only partition 1 does, nobody can know.
class OldShares {
 public:
  // The schema outlives it.
  OldShares(const Schema& schema, std::uint32_t partitions, const OldRun& start);

  void add(const ReadRow& row, PartitionId partition);

  // By partition, the outcome that it has under the key.
  using Remembered = std::map<PartitionId, WriteOutcome>;
  // Whether the rows as they are numbered now finish what the key's first use began.
  bool finish_first_use(const Remembered& remembered, bool deleting) const;

 private:
  using Shares = std::vector<std::uint32_t>;  // By partition, the rows that it gets.

  const Schema* schema_;
  Shares present_;
  OldRun present_run_;
  // A table gains only nullable columns, at its end. This is the body as it was numbered before one of those.
  struct Narrower {
    std::size_t columns = 0;
    OldRun run;
    Shares shares;
  };
  std::vector<Narrower> narrower_;
  bool has_late_values_ = false;  // In a column that the table may have gained.
  bool all_by_content_ = true;
};

// The rows of a share that an outcome counts.
std::uint64_t rows_counted(const WriteOutcome& outcome);

}  // namespace th
