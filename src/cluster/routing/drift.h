#pragma once

#include "base/types.h"

namespace th::cluster {

// How far two nodes' monotonic clocks can run apart during `span`. Linux slews each by at most 500 parts in a million.
constexpr Duration most_drift(Duration span) { return std::chrono::abs(span) / 1000; }

// Beyond this, a time of day counts as wrong. It is far more than the second or two that reading all clocks takes.
inline constexpr Duration kMostSkew = 30s;

}  // namespace th::cluster
