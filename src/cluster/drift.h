#pragma once

#include "base/types.h"

namespace th::cluster {

// How far two nodes' monotonic clocks can run apart during `span`. Linux slews each by at most 500 parts in a million.
constexpr Duration most_drift(Duration span) { return std::chrono::abs(span) / 1000; }

}  // namespace th::cluster
