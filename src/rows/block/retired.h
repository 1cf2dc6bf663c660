#pragma once

namespace th::rows {

// The reason of a read, through an older version, of a block that has left its table and whose file has gone. No newer
// version needs that file.
inline constexpr const char* kBlockRetired = "block_retired";

}  // namespace th::rows
