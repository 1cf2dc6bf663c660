#pragma once

#include "rows/block/cached_block.h"
#include "rows/version/table_version.h"

namespace th::rows {

// A column that scans of one replica have brought into the cache. Replicas cut their blocks at different rows, so it
// names values of the order column and not blocks. Sent between nodes.
struct Heat {
  std::uint32_t position = 0;
  RowOrder order = RowOrder::stored;
  Range orders;
};

std::vector<Heat> heat_of(const Layout& layout);
// Loads the like, newest first, while the cache has room. `heat` is untrusted.
Result<> warm(const Layout& layout, std::span<const Heat> heat);

}  // namespace th::rows
