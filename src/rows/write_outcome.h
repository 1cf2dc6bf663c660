#pragma once

#include <cstdint>
#include <vector>

namespace th {

// What to do with a row whose primary key is there with other values. Rows of one batch count in turn.
enum class OnConflict : std::uint8_t { reject, skip, replace };

struct WriteOutcome {
  std::uint32_t inserted = 0;
  std::uint32_t duplicates = 0;
  std::uint32_t replaced = 0;
  std::uint32_t skipped = 0;
  std::uint64_t deleted = 0;
  // With OnConflict::reject, a conflict stores nothing of the batch. These are the first few, as positions in it.
  std::uint32_t conflicts = 0;
  std::vector<std::uint32_t> conflicting_rows;
  bool operator==(const WriteOutcome&) const = default;
};

}  // namespace th
