#include "shard/timeline/cache.h"

#include "base/check.h"
#include "base/limits.h"

namespace th::timeline {
namespace {

// An eviction looks at them all.
constexpr std::size_t kMostEntries = 4096;

}  // namespace

std::vector<std::pair<std::uint32_t, Cache::Entry>> Cache::find(const Key& key) const {
  std::vector<std::pair<std::uint32_t, Entry>> found;
  const std::lock_guard lock(mutex_);
  for (auto each = entries_.lower_bound(key);
       each != entries_.end() && each->first.timeline == key.timeline && each->first.name == key.name; ++each) {
    found.emplace_back(each->first.slot, each->second);
  }
  return found;
}

void Cache::put(Key key, Entry entry) {
  entry.used = env_.loop.now();
  entry.size_bytes += sizeof key + key.name.size() + sizeof entry;
  std::vector<Entries::node_type> freed;
  const std::lock_guard lock(mutex_);
  if (const auto old = entries_.find(key); old != entries_.end()) freed.push_back(take(old));
  if (entry.size_bytes > env_.limits.partial_cache_bytes) return;
  while (size_bytes_ + entry.size_bytes > env_.limits.partial_cache_bytes || entries_.size() == kMostEntries)
    freed.push_back(evict());
  size_bytes_ += entry.size_bytes;
  held_bytes_[entry.payer] += entry.size_bytes;
  entries_.emplace(std::move(key), std::move(entry));
}

Cache::Entries::node_type Cache::take(Entries::const_iterator entry) {
  size_bytes_ -= entry->second.size_bytes;
  if ((held_bytes_.at(entry->second.payer) -= entry->second.size_bytes) == 0) held_bytes_.erase(entry->second.payer);
  return entries_.extract(entry);
}

Cache::Entries::node_type Cache::evict() {
  TH_PROBE("timeline.evicted");
  const PrincipalId richest = std::ranges::max_element(held_bytes_, {}, [](auto each) { return each.second; })->first;
  return take(std::ranges::min_element(entries_, {}, [richest](const auto& each) {
    return std::tuple(each.second.payer != richest, each.second.is_proven, each.second.used);
  }));
}

void Cache::tidy(absl::FunctionRef<bool(std::uint64_t)> has_ended) {
  const Instant now = env_.loop.now();
  std::vector<Entries::node_type> freed;
  const std::lock_guard lock(mutex_);
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto each = next++;
    if (has_ended(each->first.timeline) || each->second.used + each->second.idle_life < now)
      freed.push_back(take(each));
  }
}

void Cache::shrink_to(std::uint64_t size_bytes) {
  std::vector<Entries::node_type> freed;
  const std::lock_guard lock(mutex_);
  while (size_bytes_ > size_bytes) freed.push_back(evict());
}

std::uint64_t Cache::size_bytes() const {
  const std::lock_guard lock(mutex_);
  return size_bytes_;
}

}  // namespace th::timeline
