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

void BlockCache::charge(std::uint64_t size_bytes) {
  loads_.Increment();
  used_gauge_.Increment(static_cast<double>(size_bytes));
  if ((used_bytes_ += size_bytes) <= capacity_bytes_) return;
  std::unique_lock lock(mutex_);
  std::size_t steps = clock_.size() * 2;
  lock.unlock();
  for (; steps > 0 && used_bytes_ > capacity_bytes_; --steps) {
    const auto entry = take();
    if (!entry) return;
    const auto block = entry->lock();
    const auto cached = block ? block->cached() : nullptr;
    if (!cached) continue;
    const bool pinned = cached.use_count() > 2;  // Evicting it would free nothing.
    if (cached->clear_used() || pinned) {
      put_back(*entry);
    } else {
      TH_PROBE("rows_cache_eviction");
      block->evict();
    }
  }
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
