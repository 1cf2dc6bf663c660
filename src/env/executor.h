#pragma once

#include <cstdint>

#include "base/types.h"

namespace th {

// Work of one kind never queues behind another kind.
enum class Pool : std::uint8_t {
  log,      // One thread, in order: writes and syncs the log.
  apply,    // Applies committed entries. Fences wait for it.
  storage,  // Flushes, compactions, snapshots, artifacts: may block for seconds.
  request,  // Handlers, reducers, merges on the coordinator, parsing.
  scan,     // Per-partition functions, at low priority.
  spare,    // Dear guests and copies of stored results, in the time that other calls leave.
  archive,  // Reads and writes the archive, which may hang for good.
};

// Threads beside the loop. Tasks of a pool start in order and, but for Pool::log, may overlap. Safe from any thread.
// Callers bound what they queue.
class Executor {
 public:
  virtual ~Executor() = default;
  virtual void post(Pool pool, Task task) = 0;
  // How many tasks of the pool are worth running at once.
  virtual unsigned width(Pool pool) const = 0;
};

}  // namespace th
