#pragma once

#include <vector>

#include "env/files.h"
#include "wal/format.h"
#include "wal/position.h"

namespace th::wal {

// Checks the whole log, makes its tail durable and removes dropped segments. Gives the live segments, oldest first;
// none if nothing was ever synced. Code::corrupt for damage before the tail.
Result<std::vector<SegmentScan>> recover(FileSystem& disk);

Result<> replay(FileSystem& disk, const std::vector<SegmentScan>& segments,
                Fn<void(WalPosition, std::string_view)>& visit);

// Moves the log to "log.damaged/", in place of an earlier one.
Result<> set_aside(FileSystem& disk);

}  // namespace th::wal
