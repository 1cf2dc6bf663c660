#pragma once

#include <vector>

#include "sources.h"

namespace th {

// Moves the module's own functions out of the translated "guest.c" into `parts - 1` more files, which can be compiled
// side by side. Returns the names of all, without ".c". The functions are not inlined into each other anyway, and the
// loops over rows stay where they are. Each file costs a tenth of a small service's whole compile again.
std::vector<std::string> split_guest(Sources& sources, std::size_t parts);

}  // namespace th
