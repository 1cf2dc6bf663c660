#pragma once

#include "rows/index/key_cover.h"

namespace th::rows {

// What scans by key have read of a table's old blocks. Sent between nodes.
struct KeyDemand {
  std::vector<std::uint32_t> positions;  // Ascending.
  std::int64_t from = INT64_MAX;         // The least order.
};

// One key file to make, in place of some others.
struct KeyPlan {
  std::vector<std::uint32_t> segments;  // Ascending. None if there is only something to remove.
  std::vector<std::shared_ptr<const KeyFile>> replaced;
  bool urgent = false;
};

// The next thing to do, if any, so that each of the table's old blocks is in a key file with the demanded columns, and
// the files are few. Those in `doomed` must go. `roomy` allows files of twice the usual size.
std::optional<KeyPlan> choose_key_plan(const Layout& layout, const KeyCover& cover, const KeyDemand& demand,
                                       std::span<const std::shared_ptr<const KeyFile>> doomed, std::uint32_t block_rows,
                                       bool roomy);

}  // namespace th::rows
