#pragma once

#include "shard/sums/cover.h"

namespace th::sums {

using CutBlocks = absl::InlinedVector<const rows::Block*, 32>;

// Has the CPU fetch what the plans of one window will read of these covers, and returns the blocks that it cuts.
//
// From the crown to a block's series a plan waits for memory about ten times in a row, for each cut. This takes each
// step for all cuts together, so that their waits overlap (journal/waiting-for-memory.md).
CutBlocks scout(std::span<const std::shared_ptr<const Cover>> covers, std::uint64_t family, rows::Range window);

}  // namespace th::sums
