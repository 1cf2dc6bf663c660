#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "sandbox/instance.h"

namespace th {

// The idle instances of one function. Each function has its own pool, so that a small one never pays for wiping
// what a large one grew. All pools of a process are one cache in its MemoryAccount. Safe from any thread.
class InstancePool {
 public:
  InstancePool();
  InstancePool(const InstancePool&) = delete;
  InstancePool& operator=(const InstancePool&) = delete;
  ~InstancePool();

  // An instance in the state of `image`, or one that is prepared for `turn_args`.
  Result<std::unique_ptr<Instance>> take(const Image& image, std::optional<std::string_view> turn_args = std::nullopt);
  void give_back(std::unique_ptr<Instance> instance);
  // Frees the instances that were not used since the last trim.
  void trim();

  // Of all pools in the process.
  static std::size_t idle_bytes();

 private:
  struct Idle {
    std::unique_ptr<Instance> instance;
    std::thread::id last_thread;
    bool stale = false;
  };

  class All;

  static All& all();
  std::unique_ptr<Instance> take_idle();

  std::mutex mutex_;
  std::vector<Idle> idle_;
};

}  // namespace th
