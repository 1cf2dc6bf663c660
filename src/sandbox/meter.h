#pragma once

#include <string_view>

#include "base/ids.h"

namespace th {

// Null in production. The simulator sets it to charge simulated CPU for each invocation of a guest, just before it.
inline void (*guest_meter)(std::string_view input, bool reads_rows) = nullptr;
// The same, for the partitions that a scan has visited.
inline void (*partition_meter)(NodeId host, std::size_t count) = nullptr;

}  // namespace th
