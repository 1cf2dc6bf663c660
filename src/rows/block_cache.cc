#include "rows/block_cache.h"

#include "base/check.h"
#include "rows/cached_block.h"

namespace th::rows {

BlockCache::BlockCache(std::uint64_t capacity_bytes, Metrics& metrics)
    : capacity_bytes_(capacity_bytes),
      loads_(metrics.counter("row_cache_loads_total", "Columns and indexes decoded into the row cache.")),
      used_gauge_(metrics.gauge("row_cache_bytes", "Memory held by the row cache.")) {}

void BlockCache::refund(std::uint64_t size_bytes) {
  used_bytes_ -= size_bytes;
  used_gauge_.Decrement(static_cast<double>(size_bytes));
}

void BlockCache::admit(std::weak_ptr<const Block> block) {
  const std::lock_guard lock(mutex_);
  if (clock_.size() >= sweep_at_) {
    std::erase_if(clock_, [](const auto& entry) { return entry.expired(); });
    sweep_at_ = clock_.size() * 2 + 64;
  }
  clock_.push_back(std::move(block));
}

template <class More, class Evicts>
void BlockCache::sweep(std::size_t turns, More more, Evicts evicts) {
  std::unique_lock lock(mutex_);
  std::size_t steps = clock_.size() * turns;
  lock.unlock();
  for (; steps > 0 && more(); --steps) {
    const auto entry = take();
    if (!entry) return;
    const auto block = entry->lock();
    const auto cached = block ? block->cached() : nullptr;
    if (!cached) continue;
    const bool pinned = cached.use_count() > 2;  // Evicting it would free nothing.
    if (evicts(*cached) && !pinned) {
      TH_PROBE("rows_cache_eviction");
      block->evict();
    } else {
      put_back(*entry);
    }
  }
}

void BlockCache::charge(std::uint64_t size_bytes) {
  loads_.Increment();
  used_gauge_.Increment(static_cast<double>(size_bytes));
  used_bytes_ += size_bytes;
  const auto overfull = [this] { return used_bytes_ > capacity_bytes_; };
  if (overfull()) sweep(2, overfull, [](CachedBlock& cached) { return !cached.clear_used(); });
}

bool BlockCache::evict_unscanned() {
  bool some_stay = false;
  const auto always = [] { return true; };
  sweep(1, always, [&](CachedBlock& cached) {
    if (cached.scanned()) return false;
    const bool used = cached.clear_used();
    some_stay = some_stay || used;
    return !used;
  });
  return some_stay;
}

std::optional<std::weak_ptr<const Block>> BlockCache::take() {
  const std::lock_guard lock(mutex_);
  if (clock_.empty()) return std::nullopt;
  auto block = std::move(clock_.front());
  clock_.pop_front();
  return block;
}

void BlockCache::put_back(std::weak_ptr<const Block> block) {
  const std::lock_guard lock(mutex_);
  clock_.push_back(std::move(block));
}

}  // namespace th::rows
