#pragma once

#include <thread>

#include "base/metrics.h"

namespace th {

std::uint64_t resident_bytes();
// Whether so much more would take the process into the eighth of its memory that is to stay free, while running work
// holds some. That passes, so what takes no lease should be refused meanwhile. Safe from any thread.
bool is_short_of_memory(std::uint64_t more_bytes = 0);

// Bounds the process's MemoryAccount, and reviews it on a thread of its own, since shrinking a cache blocks.
class MemoryWatch {
 public:
  // Before any other thread starts.
  static void set_bound(std::uint64_t memory_bytes);

  MemoryWatch(std::uint64_t memory_bytes, Metrics& metrics);

 private:
  std::jthread thread_;
};

}  // namespace th
