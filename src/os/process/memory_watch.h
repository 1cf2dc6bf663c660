#pragma once

#include <thread>

#include "base/metrics.h"

namespace th {

std::uint64_t resident_bytes();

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
