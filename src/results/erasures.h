#pragma once

#include "env/key_value.h"

namespace th::results {

// Takes what the erased results of all groups had out of the store's files, in one go, since they share those files.
// Blocks, perhaps for minutes; safe from any thread.
Result<> finish_erasures(KeyValueStore& store);

}  // namespace th::results
