#pragma once

#include "rows/merge.h"

namespace th::rows {

// How hard to try for few blocks.
enum class Effort : std::uint8_t {
  thrifty,  // While rows pour in: merges several blocks of a size, so that a row is rewritten about three times.
  tidy,     // Otherwise: leaves about two blocks that are not full, since each costs every scan, and
            // sorts apart full blocks that cover the same times, as after a load that was not in time order.
  purge,    // Also rewrites any block that holds a deleted row.
};

// What to merge next; nothing if the table is in good shape. No new block has more than `block_rows` rows.
std::optional<MergePlan> choose_merge(const Layout& layout, Effort effort, std::uint32_t block_rows);

}  // namespace th::rows
