#include "rows/block_cache.h"

#include "base/check.h"
#include "rows/cached_block.h"

namespace th::rows {
namespace {

constexpr std::uint64_t kTrialOneIn = 8;
// A page takes about 16 KiB, so those that are remembered would fill a quarter of the cache.
constexpr std::uint64_t kBytesForAGhost = 64_KiB;
constexpr std::uint64_t kLeastGhosts = 64;

// The same in every run, as a simulation needs. Two parts with one name would only be settled early.
std::uint64_t name_of(const Block& block, PartId part) {
  return mix_key(block.summary().sum, static_cast<std::int64_t>(part.number())) >> 16;
}

// Evicts the CachedBlock if `evicts` picks it. Returns whether it is gone.
template <class Evicts>
bool evict_whole(const Block& block, Evicts evicts) {
  const auto cached = block.cached();
  if (!cached) return true;
  const bool pinned = cached.use_count() > 2;  // Evicting it would free nothing.
  if (!evicts(*cached) || pinned) return false;
  TH_PROBE("rows_cache_eviction");
  block.evict();
  return true;
}

}  // namespace

Charge::Charge(std::shared_ptr<BlockCache> cache, std::size_t size_bytes)
    : cache_(std::move(cache)), size_bytes_(size_bytes) {
  cache_->charge(size_bytes);
}

Charge::~Charge() {
  if (cache_) cache_->refund(size_bytes_);
}

BlockCache::BlockCache(std::uint64_t capacity_bytes, Metrics& metrics)
    : capacity_bytes_(capacity_bytes),
      loads_(metrics.counter("row_cache_loads_total", "Pages, columns and indexes decoded into the row cache.")),
      used_gauge_(metrics.gauge("row_cache_bytes", "Memory held by the row cache.")) {}

std::uint64_t BlockCache::settled_bytes() const {
  const std::uint64_t used = used_bytes_;
  return used - std::min(used, trial_bytes_.load());
}

void BlockCache::refund(std::uint64_t size_bytes) {
  used_bytes_ -= size_bytes;
  used_gauge_.Decrement(static_cast<double>(size_bytes));
}

void BlockCache::admit(std::weak_ptr<const Block> block) {
  const std::lock_guard lock(mutex_);
  add({std::move(block)});
}

void BlockCache::admit(const Block& block, PartId part, std::size_t size_bytes) {
  const std::uint64_t name = name_of(block, part);
  const std::lock_guard lock(mutex_);
  const bool settled = part.kind == PartKind::map || (!ghosts_.empty() && ghost_of(name) == name);
  add({block.weak_from_this(), part, name, settled ? 0 : size_bytes});
}

void BlockCache::add(Entry entry) {
  if (on_trial_.size() + settled_.size() >= sweep_at_) {
    const auto gone = [this](const Entry& each) {
      if (!each.block.expired()) return false;
      trial_bytes_ -= each.trial_bytes;
      return true;
    };
    std::erase_if(on_trial_, gone);
    std::erase_if(settled_, gone);
    sweep_at_ = (on_trial_.size() + settled_.size()) * 2 + 64;
  }
  trial_bytes_ += entry.trial_bytes;
  (entry.trial_bytes > 0 ? on_trial_ : settled_).push_back(std::move(entry));
}

void BlockCache::charge(std::uint64_t size_bytes) {
  loads_.Increment();
  used_gauge_.Increment(static_cast<double>(size_bytes));
  if ((used_bytes_ += size_bytes) <= capacity_bytes_) return;
  std::unique_lock lock(mutex_);
  for (std::size_t steps = on_trial_.size() + 2 * settled_.size(); steps > 0 && used_bytes_ > capacity_bytes_;
       --steps) {
    const bool by_trial =
        !on_trial_.empty() && (trial_bytes_ > capacity_bytes_ / kTrialOneIn || steps <= on_trial_.size());
    std::deque<Entry>& queue = by_trial || settled_.empty() ? on_trial_ : settled_;
    if (queue.empty()) return;
    Entry entry = std::move(queue.front());
    queue.pop_front();
    trial_bytes_ -= entry.trial_bytes;
    if (entry.trial_bytes > 0) remember(entry.name);
    lock.unlock();
    const bool gone = try_evict(entry);
    lock.lock();
    if (!gone) settled_.push_back(std::move(entry));
  }
}

void BlockCache::remember(std::uint64_t name) {
  if (ghosts_.empty()) ghosts_.resize(std::max(capacity_bytes_ / kBytesForAGhost, kLeastGhosts));
  ghost_of(name) = name;
}

bool BlockCache::try_evict(const Entry& entry) {
  const auto block = entry.block.lock();
  if (!block) return true;
  if (entry.part) return block->evict(*entry.part, entry.trial_bytes == 0);
  return evict_whole(*block, [](CachedBlock& cached) { return !cached.clear_used(); });
}

bool BlockCache::evict_unscanned() {
  bool some_stay = false;
  const auto idle = [&](CachedBlock& cached) {
    if (cached.scanned()) return false;
    const bool used = cached.clear_used();
    some_stay = some_stay || used;
    return !used;
  };
  // A whole turn of the hand leaves the order as it was.
  std::unique_lock lock(mutex_);
  for (std::size_t steps = settled_.size(); steps > 0 && !settled_.empty(); --steps) {
    Entry entry = std::move(settled_.front());
    settled_.pop_front();
    bool gone = false;
    if (!entry.part) {
      lock.unlock();
      if (const auto block = entry.block.lock(); !block || evict_whole(*block, idle)) gone = true;
      lock.lock();
    }
    if (!gone) settled_.push_back(std::move(entry));
  }
  return some_stay;
}

}  // namespace th::rows
