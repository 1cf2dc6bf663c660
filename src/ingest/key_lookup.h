#pragma once

#include "ingest/read_rows.h"
#include "ingest/row_search.h"
#include "rows/write_outcome.h"

namespace th {

// The rows of one body for a table with a key, and which of them the table holds. It does no I/O.
//
// Under the header `"k", "item"`, the line `1, tea` has the key `tea`, and had the key ` tea` before release 0.3.0. If
// the table holds only the latter, an insert would double the row, and a deletion would miss it.
class KeyLookup {
 public:
  void add(const Schema& schema, const ReadRow& row, std::uint32_t partitions);
  // The body's rows then come once more, with their spaces.
  void add_untrimmed(const Schema& schema, const ReadRow& row, std::uint32_t partitions);

  bool has_other_keys() const { return !untrimmed_.empty(); }
  std::size_t size_bytes() const { return (rows_.size() + untrimmed_.size()) * sizeof(Row) + search_.size_bytes(); }
  RowSearch& search() { return search_; }

  // After the search. Refuses a row that is stored only with its spaces.
  Result<> verdict() const;
  // What an insert that skips conflicts would count.
  WriteOutcome counts() const;

 private:
  struct Row {
    std::uint64_t line = 0;
    std::uint64_t key = 0;
    std::uint64_t values = 0;  // RowHashes::check.
  };
  struct Untrimmed {
    Row trimmed;
    std::uint64_t key = 0;
  };

  std::vector<Row> rows_;
  std::vector<Untrimmed> untrimmed_;  // Those whose key differs.
  RowSearch search_;
};

}  // namespace th
