#pragma once

#include <absl/functional/function_ref.h>

#include "rows/block_reader.h"

namespace th::rows {

// Looks for primary keys in one block, and reads only the pages that may hold them. It leaves pages in the cache only
// while that is nearly empty, so sending a file again pushes nothing out. The block outlives it. One thread.
class BlockSearch {
 public:
  using Key = std::span<const Value>;  // A row, of which only the primary key counts.

  explicit BlockSearch(const Block& block);

  BlockReader& reader() { return reader_; }

  // Both plan a search: for one key in some rows of one page, or for keys in each page whose ranges allow one of them.
  // The second returns the rows that it planned for the first key.
  void plan_rows(Key key, Run rows);
  Result<std::uint32_t> plan_pages(std::span<const Key> keys);
  // Visits each of the planned rows that has a planned key, and perhaps others.
  Result<> find(absl::FunctionRef<void(std::uint32_t, Key)> visit);

  // A string stays valid until the next call for its column. Ascending rows cost least.
  Result<Value> cell(std::uint32_t row, std::uint32_t position, ColumnType type);

 private:
  struct OpenPage {
    std::optional<std::uint32_t> index;
    Page page;                            // Null if only one row of it has been asked for,
    std::optional<OwnedColumn> lone_row;  // which is this.
  };
  struct Probe {
    Run rows;
    Run tokens;  // In `tokens_`, where they ascend.
  };

  bool keeps_pages() const;
  // Adds the rows whose lead column has one of the tokens.
  Result<> match(const Probe& probe, std::vector<std::uint32_t>& rows);
  Result<const ColumnView*> page_at(std::uint32_t position, std::uint32_t index);
  // Of rank_of(), by page.
  Result<std::shared_ptr<const std::vector<Range>>> ranks_of(std::uint32_t position);

  const Block& block_;
  BlockReader reader_;
  const std::uint32_t lead_;  // The column of the primary key that is compared first.
  std::vector<std::int64_t> tokens_;
  std::vector<Probe> probes_;
  std::vector<OpenPage> open_;  // By position.
};

}  // namespace th::rows
