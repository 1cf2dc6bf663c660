#include "sandbox/instance_pool.h"

#include <algorithm>
#include <atomic>

namespace th {
namespace {

constexpr std::size_t kLargestKeptBytes = 64_MiB;
constexpr std::size_t kIdleBytes = 512_MiB;
// Counted for each instance's native stack and page tables. It also keeps their number within the address space.
constexpr std::size_t kOverheadBytes = 1_MiB;

std::atomic<std::size_t> all_idle_bytes{0};
std::atomic<std::size_t> most_idle_bytes{kIdleBytes};

std::size_t weight(const Instance& instance) { return instance.resident_bytes() + kOverheadBytes; }

}  // namespace

class InstancePool::All {
 public:
  void add(InstancePool* pool) {
    const std::lock_guard lock(mutex_);
    pools_.push_back(pool);
  }
  void remove(InstancePool* pool) {
    const std::lock_guard lock(mutex_);
    std::erase(pools_, pool);
  }

 private:
  // The largest instances go first, since they are those of dear calls.
  void confine(std::size_t size_bytes) {
    most_idle_bytes = std::min(size_bytes, kIdleBytes);
    for (std::size_t least = kLargestKeptBytes; least >= kOverheadBytes && all_idle_bytes > size_bytes; least /= 4) {
      std::vector<Idle> freed;  // Outlives the locks, as unmapping is slow.
      const std::lock_guard lock(mutex_);
      for (InstancePool* pool : pools_) {
        const std::lock_guard pool_lock(pool->mutex_);
        for (Idle& idle : pool->idle_) {
          if (all_idle_bytes <= size_bytes || weight(*idle.instance) < least) continue;
          all_idle_bytes -= weight(*idle.instance);
          freed.push_back(std::move(idle));
        }
        std::erase_if(pool->idle_, [](const Idle& idle) { return !idle.instance; });
      }
    }
  }

  std::mutex mutex_;
  std::vector<InstancePool*> pools_;
  MemoryAccount::Cache cache_{idle_bytes, [this](std::size_t size_bytes) { confine(size_bytes); }};
};

InstancePool::All& InstancePool::all() {
  static auto* const pools = new All;  // Never destroyed: threads may run during exit.
  return *pools;
}

InstancePool::InstancePool() { all().add(this); }

InstancePool::~InstancePool() {
  all().remove(this);
  for (const Idle& idle : idle_) all_idle_bytes -= weight(*idle.instance);
}

Result<std::unique_ptr<Instance>> InstancePool::take(const Image& image, std::optional<std::string_view> turn_args) {
  std::unique_ptr<Instance> instance = take_idle();
  // One that a dear call has left large must not get a cheap call refused.
  if (!instance || !instance->lease().adopt(instance->resident_bytes())) instance = TH_TRY(Instance::create());
  if (!turn_args || !instance->is_prepared_for(*turn_args)) TH_TRY(instance->reset(image));
  return instance;
}

// Prefers the one that this thread used last, which may still be in its core's cache.
std::unique_ptr<Instance> InstancePool::take_idle() {
  const std::lock_guard lock(mutex_);
  if (idle_.empty()) return nullptr;
  const auto own = std::ranges::find(idle_.rbegin(), idle_.rend(), std::this_thread::get_id(), &Idle::last_thread);
  const auto chosen = std::prev(own == idle_.rend() ? idle_.end() : own.base());
  std::unique_ptr<Instance> instance = std::move(chosen->instance);
  idle_.erase(chosen);
  all_idle_bytes -= weight(*instance);
  return instance;
}

void InstancePool::give_back(std::unique_ptr<Instance> instance) {
  if (instance->broken()) return;
  if (instance->resident_bytes() > kLargestKeptBytes || all_idle_bytes + weight(*instance) > most_idle_bytes) return;
  instance->lease().shrink_to(0);
  all_idle_bytes += weight(*instance);
  const std::lock_guard lock(mutex_);
  idle_.push_back({std::move(instance), std::this_thread::get_id()});
}

void InstancePool::trim() {
  std::vector<std::unique_ptr<Instance>> freed;  // Outlives the lock, as unmapping is slow.
  const std::lock_guard lock(mutex_);
  for (Idle& idle : idle_) {
    if (!std::exchange(idle.stale, true)) continue;
    all_idle_bytes -= weight(*idle.instance);
    freed.push_back(std::move(idle.instance));
  }
  std::erase_if(idle_, [](const Idle& idle) { return !idle.instance; });
}

std::size_t InstancePool::idle_bytes() { return all_idle_bytes; }

}  // namespace th
