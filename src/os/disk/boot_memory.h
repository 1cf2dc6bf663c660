#pragma once

#include <filesystem>

#include "base/hash.h"
#include "base/result.h"

namespace th {

// Boot memory is a private folder on a file system in RAM, so it outlives a process but not a reboot. Each data folder
// has its own, under $TALLYHOST_BOOT_DIR or else /dev/shm/tallyhost-UID. Removing it is a reboot as far as the node can
// tell, and is always safe while the node is stopped.

// Makes the folder if need be. It removes those whose data folder has gone, and those that the same node left for other
// data folders, which become old copies as it runs on this one. `node` tells nodes apart, also across clusters.
Result<std::filesystem::path> open_boot_memory(const std::filesystem::path& data_dir, const Digest& node);

}  // namespace th
