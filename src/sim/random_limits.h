#pragma once

#include "base/limits.h"
#include "fake/random.h"

namespace th::sim {

// Shrinks some limits, so that a minute with a few hundred rows takes the paths that otherwise need days and gigabytes.
void shrink_limits(Limits& limits, fake::Random& random);

// In half of the runs, makes the blocks small enough for long series of stored sums.
void draw_stored_sums(Limits& limits, fake::Random random);

}  // namespace th::sim
