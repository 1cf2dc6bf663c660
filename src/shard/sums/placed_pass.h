#pragma once

#include "shard/run/block_rows.h"
#include "shard/sums/series.h"
#include "shard/sums/steps.h"

namespace th::sums {

// Makes a block's series of one function's tops under many filters, with one run of the function and one search for
// each row's key. The families have one layout, and ascend by their rows. Returns the shift of each one's steps.
//
// It adds nothing to the writer, and returns none, if that does not pay, if the function has other tallies or fails on
// some row, or if PlacedRows does not take what it emits. Each filter then needs a run of its own.
std::vector<std::uint8_t> make_placed(const Limits& limits, BlockRows& block, std::span<const Wanted> families,
                                      SeriesWriter& writer);

}  // namespace th::sums
