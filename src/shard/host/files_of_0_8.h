#pragma once

#include "env/env.h"

namespace th {

// Removes what release 0.8.0 left on the disk for its caches, which may hold personal values. It blocks.
Result<> remove_caches_of_0_8(FileSystem& disk);

}  // namespace th
