#pragma once

#include "env/env.h"
#include "results/records.h"

namespace th::results {

// Copies a group into its empty range from the store that was set aside, if all of it can be read there and it has the
// entry `needed`. Those files are as a crash would have left them, so the log brings the group up to date.
// Returns whether it did. The progress comes last, so a part is never taken for the whole. Blocks.
Result<bool> salvage(Env& env, const Keys& keys, LogIndex needed);

}  // namespace th::results
