#pragma once

#include "partial/tallies.h"

namespace th {

// Writes `base` without the rows `dropped`, which ascend, and then all rows of `more`. That has the same columns, and
// none of the keys that stay. The runs between dropped rows are copied as bytes, so that a few changes to a large tally
// cost little more than a copy.
void write_spliced(TallyWriter& out, const abi::TallyView& base, std::span<const std::uint32_t> dropped,
                   const abi::TallyView& more);

}  // namespace th
