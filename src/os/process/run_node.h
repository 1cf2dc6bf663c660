#pragma once

#include "os/process/config.h"

namespace th {

// Runs one node on this thread, with the real Env, until SIGTERM or SIGINT. Once a process.
Result<> run_node(NodeConfig config);

// For a node that ends with this error: 2 if it must not be started again as it is, and otherwise 1.
int exit_status_of(const Error& cause);

}  // namespace th
