#pragma once

#include "base/log.h"

namespace th {

// Sends the log to standard error as JSON lines, from a thread of its own. If standard error blocks, the oldest lines
// are dropped and no caller waits. Once a process, before other threads start.
void start_logging(NodeId node, log::Level least);
// Waits a moment for queued lines, before the process ends.
void finish_logging();

}  // namespace th
