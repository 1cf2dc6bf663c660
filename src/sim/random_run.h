#pragma once

#include "sim/sweep.h"

namespace th::sim {

// Draws a cluster and its limits from the seed, runs clients under faults for a simulated minute, ends the faults, and
// requires that everything completes. `verbose` prints what happens to standard error.
SeedReport run_seed(std::uint64_t seed, bool verbose = false);

}  // namespace th::sim
