#pragma once

#include "base/limits.h"
#include "fake/random.h"

namespace th::sim {

// Shrinks some limits, so that a minute with a few hundred rows takes the paths that otherwise need days and gigabytes.
void shrink_limits(Limits& limits, fake::Random& random);

// In a quarter of the runs, has some or all calls use stored sums, with blocks small enough for them.
void draw_stored_sums(Limits& limits, fake::Random random);

}  // namespace th::sim
