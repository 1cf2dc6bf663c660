#pragma once

#include "env/key_value.h"

// Takes a range of the key-value store out of its files too, also if the group that had it has left this node, or the
// node crashes first. Both block, and are safe from any thread.
namespace th::replica {

// Erases the keys from `prefix` up to `end`, which all start with it, and leaves a mark outside every group's range.
Result<> clear_range(KeyValueStore& store, std::string_view prefix, std::string_view end);
// The mark alone, for a range that was erased without one.
Result<> mark_range(KeyValueStore& store, std::string_view prefix);
// Rewrites the files of the ranges that have a mark, and removes those.
Result<> forget_cleared_ranges(KeyValueStore& store);

}  // namespace th::replica
