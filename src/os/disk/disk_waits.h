#pragma once

#include "base/types.h"

namespace th {

// If a thread sets this, its reads first try the page cache, and run it before they wait for the disk.
inline thread_local Task* before_disk_wait = nullptr;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace th
