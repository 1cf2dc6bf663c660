#pragma once

#include "os/config.h"

namespace th {

// Runs one node on this thread, with the real Env, until SIGTERM or SIGINT. Once a process.
Result<> run_node(NodeConfig config);

}  // namespace th
