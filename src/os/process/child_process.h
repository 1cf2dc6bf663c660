#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace th {

// What is not set is inherited.
struct ChildOptions {
  int input = -1;
  int output = -1;
  int errors = -1;
  std::optional<std::vector<std::string>> environment;  // NAME=VALUE
  bool detached = false;                                // It leads a process group, and gets no other descriptors.
  bool default_signals = false;
};

// A program without a slash is looked for on PATH. Safe from any thread.
Result<pid_t> start_child(std::vector<std::string> command, ChildOptions options = {});
// Returns the status as waitpid() gives it: zero for a success.
int await_child(pid_t child);

}  // namespace th
