#pragma once

#include <filesystem>

#include "base/result.h"
#include "sources.h"

namespace th {

// Builds translated sources into a shared library, in the empty folder `work`, and returns its path.
// The toolchain is the one of the bundle that this program is part of, or else the system's.
Result<std::filesystem::path> build_library(Sources translated, const std::filesystem::path& work, std::size_t cores);

}  // namespace th
