#pragma once

#include "shard/slices/window_sum.h"

namespace th::slices {

// Slices that are too large to compare with their rows are compared with each other. The window is cut in two at a
// place that `draw` picks, so the halves use the children of every slice that spans the cut, which have been patched
// apart from it. Names what differs from `whole`, if anything does.
Result<std::optional<std::string>> cross_check(WindowSum& sums, const Scope& scope, Range window, const Slice& whole,
                                               const Sizes& sizes, const abi::Budget& budget, std::uint64_t draw);

}  // namespace th::slices
