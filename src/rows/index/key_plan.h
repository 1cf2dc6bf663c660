#pragma once

#include "rows/index/key_cover.h"

namespace th::rows {

// What scans by key have read of a table's old blocks. Sent between nodes.
struct KeyDemand {
  std::vector<std::uint32_t> positions;  // Ascending.
  std::int64_t from = INT64_MAX;         // The least order.
};

// What a replica's files are to hold. Most scans by key are of recent windows, so older blocks are not copied for them.
struct KeyWish {
  void add(const KeyWish& other);

  KeyDemand columns;        // Only the files of blocks that reach its `from` get them.
  bool covers_all = false;  // Then the other blocks get files without columns, for deletes and indexes.
};

// One key file to make, in place of some others.
struct KeyPlan {
  std::vector<std::uint32_t> segments;  // Ascending. None if there is only something to remove.
  std::vector<std::shared_ptr<const KeyFile>> replaced;
  bool has_columns = false;
  bool urgent = false;
};

// The next thing to do, if any, so that the table's old blocks are in key files as wished, and the files are few. Scans
// of this replica wait for those from `urgent_from` on. Those in `doomed` must go. `roomy` allows files of twice the
// usual size.
std::optional<KeyPlan> choose_key_plan(const Layout& layout, const KeyCover& cover, const KeyWish& wish,
                                       std::int64_t urgent_from, std::span<const std::shared_ptr<const KeyFile>> doomed,
                                       std::uint32_t block_rows, bool roomy);

}  // namespace th::rows
