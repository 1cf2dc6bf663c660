#pragma once

#include "env/key_value.h"

namespace th::results {

// Before format 3, a group that left or took a copy erased its range without a mark, so its results stayed in the
// files. This marks all ranges of such a store, once. Blocks, and comes before any group is restored.
Result<> mark_earlier_ranges(KeyValueStore& store);

}  // namespace th::results
