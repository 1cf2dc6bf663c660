#pragma once

#include "rows/version/merge.h"

namespace th::rows {

// How hard to try for few blocks.
enum class Effort : std::uint8_t {
  thrifty,  // While rows pour in: merges several blocks of a size, so that a row is rewritten about three times.
  tidy,     // Otherwise: leaves about two blocks that are not full, since each costs every scan, and
            // sorts apart full blocks that cover the same times, as after a load that was not in time order.
  purge,    // Also rewrites any block that holds a deleted row.
};

// About the memory that its rows take while they are rewritten.
std::uint64_t weight_bytes(const Segment& segment);
// A small block is merged with any that it overlaps.
bool is_small(const Segment& segment, std::uint32_t block_rows);
// A full block is joined with no other.
bool is_full(const Segment& segment, std::uint32_t block_rows);

// A table with more dead rows than this, expired ones aside, has its blocks rewritten before the scrub comes by.
std::uint32_t tolerated_dead_rows(const Layout& layout, std::uint32_t block_rows);

// Rewrites these segments' live rows as one block.
MergePlan plan_one_block(const Layout& layout, std::span<const Segment> sources, std::uint32_t block_rows);
// What to merge next; nothing if the table is in good shape. No new block has more than `block_rows` rows.
std::optional<MergePlan> choose_merge(const Layout& layout, Effort effort, std::uint32_t block_rows);

}  // namespace th::rows
