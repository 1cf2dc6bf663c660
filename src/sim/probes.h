#pragma once

#include <array>
#include <string_view>

namespace th::sim {

// The rare paths that the fixed seeds of the test suite must reach.
inline constexpr auto kRequiredProbes = std::to_array<std::string_view>({
    "wal.torn_tail",
});

}  // namespace th::sim
