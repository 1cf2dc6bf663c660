#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace th::rows {

// The block that another was made from by leaving out its dead rows, and by nothing else. What was derived from the old
// block then serves the new one. With rows 1 and 2 dropped, the new row 1 is the old row 3. It is never stored.
struct Origin {
  // Corrections leave a few hundred dead rows in a block between two passes of the scrub. More come from a large
  // delete.
  static constexpr std::uint32_t kMostDropped = 1024;

  std::uint64_t sum = 0;  // These two are of its BlockSummary.
  std::uint32_t rows = 0;
  std::vector<std::uint32_t> dropped;  // Ascending.

  bool drops(std::uint32_t old_row) const { return std::ranges::binary_search(dropped, old_row); }
  // For a dropped row, the next that is not.
  std::uint32_t new_row(std::uint32_t old_row) const {
    return old_row - static_cast<std::uint32_t>(std::ranges::lower_bound(dropped, old_row) - dropped.begin());
  }
  std::uint32_t old_row(std::uint32_t new_row) const {
    const auto lies_before = [&](const std::uint32_t& row) { return row - (&row - dropped.data()) <= new_row; };
    return new_row + static_cast<std::uint32_t>(std::ranges::partition_point(dropped, lies_before) - dropped.begin());
  }
};

}  // namespace th::rows
