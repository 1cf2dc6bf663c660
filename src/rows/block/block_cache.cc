#include "rows/block/block_cache.h"

#include "base/check.h"
#include "base/contains.h"
#include "rows/block/cached_block.h"

namespace th::rows {
namespace {

// A quarter of the default cache holds what some tens of scans read side by side, when each reads a million rows a
// turn.
constexpr std::uint64_t kTrialOneIn = 4;
// A map takes 4 KiB, so an eighth of the default cache maps six columns of 600 million rows.
constexpr std::uint64_t kMapsOneIn = 8;
// A quarter of the default cache holds 2,000 groups of a ledger, with their records.
constexpr std::uint64_t kGroupsOneIn = 4;
// Settled entries that nothing used while pages of this many times the cache went through make room for those pages,
// down to half of the cache. That is ten seconds or more of decoding at the default size.
constexpr std::uint64_t kCachefulsBetweenReviews = 16;

// Decoded, a column takes at least this many times as much as its map. Once the columns that are read would not all
// fit, their pages only keep the operating system from caching the files, in a third of the room.
constexpr std::uint64_t kColumnOverItsMap = 64;
constexpr std::uint64_t kOutgrownTrialOneIn = 8;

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
      used_gauge_(metrics.gauge("row_cache_bytes", "Memory held by the row cache.")),
      account_([this] { return used_bytes(); },
               [this, capacity_bytes](std::uint64_t size_bytes) {
                 capacity_bytes_ = std::min(size_bytes, capacity_bytes);
                 make_room();
               }) {}

std::uint64_t BlockCache::settled_bytes() const {
  const std::uint64_t used = used_bytes_;
  return used - std::min(used, on_trial_.part_bytes + groups_.part_bytes);
}

// A slot has the high bits of a name, and in its lowest whether that came before.
void BlockCache::note_wanted(std::uint64_t name) {
  std::atomic<std::uint32_t>& slot = wanted_[name % wanted_.size()];
  const std::uint32_t once = (name >> 32) & ~1U;
  slot.store((slot.load(std::memory_order_relaxed) & ~1U) == once ? once | 1 : once, std::memory_order_relaxed);
}

bool BlockCache::was_wanted(std::uint64_t name) const {
  return wanted_[name % wanted_.size()].load(std::memory_order_relaxed) == (name >> 32 | 1);
}

void BlockCache::refund(std::uint64_t size_bytes) {
  used_bytes_ -= size_bytes;
  used_gauge_.Decrement(static_cast<double>(size_bytes));
}

void BlockCache::Queue::push(Entry entry) {
  if (entries.size() >= sweep_at) {
    std::erase_if(entries, [this](const Entry& each) {
      if (!each.block.expired()) return false;
      part_bytes -= each.size_bytes;
      return true;
    });
    sweep_at = entries.size() * 2 + 64;
  }
  part_bytes += entry.size_bytes;
  entries.push_back(std::move(entry));
}

BlockCache::Entry BlockCache::Queue::pop() {
  Entry entry = std::move(entries.front());
  entries.pop_front();
  part_bytes -= entry.size_bytes;
  return entry;
}

void BlockCache::admit(std::weak_ptr<const Block> block) {
  const std::lock_guard lock(mutex_);
  settled_.push({std::move(block)});
}

void BlockCache::admit(const Block& block, PartId part, std::size_t size_bytes) {
  const std::lock_guard lock(mutex_);
  const bool is_of_a_cut = contains(std::array{PartKind::group, PartKind::record, PartKind::placed}, part.kind);
  Queue& queue = part.kind == PartKind::map ? maps_ : is_of_a_cut ? groups_ : on_trial_;
  queue.push({block.weak_from_this(), part, size_bytes});
}

BlockCache::Queue& BlockCache::choose_queue(bool last_resort) {
  if (maps_.part_bytes > capacity_bytes_ / kMapsOneIn) return maps_;
  if (groups_.part_bytes > capacity_bytes_ / kGroupsOneIn) return groups_;
  if (last_resort || settled_.entries.empty()) return on_trial_.entries.empty() ? groups_ : on_trial_;
  if (tried_bytes_ > capacity_bytes_ * kCachefulsBetweenReviews) {
    tried_bytes_ = 0;
    reviews_due_ = settled_.entries.size();
  }
  if (roomy()) reviews_due_ = 0;
  if (reviews_due_ == 0) return on_trial_.part_bytes > capacity_bytes_ / kTrialOneIn ? on_trial_ : settled_;
  --reviews_due_;
  return settled_;
}

void BlockCache::charge(std::uint64_t size_bytes) {
  loads_.Increment();
  used_gauge_.Increment(static_cast<double>(size_bytes));
  used_bytes_ += size_bytes;
  make_room();
}

void BlockCache::make_room() {
  const auto tries_in_vain = [this] {
    return maps_.part_bytes > capacity_bytes_ / kColumnOverItsMap &&
           on_trial_.part_bytes > capacity_bytes_ / kOutgrownTrialOneIn;
  };
  const auto is_full = [this] {
    return used_bytes_ > capacity_bytes_ || groups_.part_bytes > capacity_bytes_ / kGroupsOneIn;
  };
  if (!is_full() && !tries_in_vain()) return;
  std::unique_lock lock(mutex_);
  // Enough for every entry to lose its mark and then go. Pinned ones would keep it going for ever.
  std::size_t steps =
      2 * (on_trial_.entries.size() + settled_.entries.size() + maps_.entries.size() + groups_.entries.size());
  for (; steps > 0 && (is_full() || tries_in_vain()); --steps) {
    Queue& queue = is_full() ? choose_queue(steps <= on_trial_.entries.size()) : on_trial_;
    if (queue.entries.empty()) return;
    Entry entry = queue.pop();
    if (&queue == &on_trial_) tried_bytes_ += entry.size_bytes;
    lock.unlock();
    const bool gone = try_evict(entry);
    lock.lock();
    if (!gone) (&queue == &on_trial_ ? settled_ : queue).push(std::move(entry));
  }
}

bool BlockCache::try_evict(const Entry& entry) {
  const auto block = entry.block.lock();
  if (!block) return true;
  if (entry.part) return block->evict_unmarked(*entry.part);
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
  for (std::size_t steps = settled_.entries.size(); steps > 0 && !settled_.entries.empty(); --steps) {
    Entry entry = settled_.pop();
    bool gone = false;
    if (!entry.part) {
      lock.unlock();
      if (const auto block = entry.block.lock(); !block || evict_whole(*block, idle)) gone = true;
      lock.lock();
    }
    if (!gone) settled_.push(std::move(entry));
  }
  return some_stay;
}

}  // namespace th::rows
