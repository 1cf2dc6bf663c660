#pragma once

#include <map>
#include <mutex>

#include "rows/block/part.h"
#include "rows/column/column.h"

namespace th::rows {

// The current Lexicon of each column of a node's large tables. One lives as long as some block's dictionary in it, and
// counts against the cache. Safe from any thread.
class Lexicons {
 public:
  using Name = std::pair<TableId, std::uint32_t>;  // With the column's position.

  // Row c of the result has texts[c]. Nothing if the lexicons have taken their share of the cache, which holds this.
  std::optional<OwnedColumn> enter(Name name, std::span<const std::string_view> texts,
                                   const std::shared_ptr<BlockCache>& cache);

 private:
  struct Counted;

  std::mutex mutex_;
  std::multimap<Name, std::weak_ptr<Counted>> known_;  // Those of one name from the oldest on.
};

}  // namespace th::rows
