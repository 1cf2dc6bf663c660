#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "rows/block_reader.h"

namespace th::rows {

// Looks for primary keys in one block, and reads only the pages that may hold them. It leaves pages in the cache only
// while that is nearly empty, so sending a file again pushes nothing out. The block outlives it. One thread.
class BlockSearch {
 public:
  using Key = std::span<const Value>;  // A row, of which only the primary key counts.

  explicit BlockSearch(const Block& block) : block_(block), reader_(block) {}

  BlockReader& reader() { return reader_; }

  // Adds the rows of each page whose ranges allow one of the keys.
  Result<> add_pages(std::span<const Key> keys, std::vector<Run>& runs);

  // Visits all rows of the runs that have one of the keys, and perhaps others. The runs may overlap, in any order.
  Result<> find(std::span<const Key> keys, std::vector<Run> runs, absl::FunctionRef<void(std::uint32_t, Key)> visit);

  // A string stays valid until the next call for its column. Ascending rows cost least.
  Result<Value> cell(std::uint32_t row, std::uint32_t position, ColumnType type);

 private:
  struct OpenPage {
    std::uint32_t index = 0;
    Page page;
  };

  Result<const ColumnView*> page_at(std::uint32_t position, std::uint32_t index);
  // Of rank_of(), by page.
  Result<std::shared_ptr<const std::vector<Range>>> ranks_of(std::uint32_t position);

  const Block& block_;
  BlockReader reader_;
  absl::InlinedVector<OpenPage, 8> open_;  // By position.
};

}  // namespace th::rows
