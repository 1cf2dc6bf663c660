#include "shard/tree/slice_store.h"

#include <algorithm>

#include "base/check.h"

namespace th::slices {
namespace {

// The entry, its place in the map, and the allocator's headers.
constexpr std::uint64_t kEntryBytes = 320;

}  // namespace

SliceStore::SliceStore(std::uint64_t budget_bytes)
    : budget_bytes_(budget_bytes),
      account_([this] { return size_bytes(); },
               [this, budget_bytes](std::uint64_t most) { confine(std::min(most, budget_bytes)); }) {}

// A step at a time, so that calls find their slices meanwhile.
void SliceStore::confine(std::uint64_t budget_bytes) {
  for (;;) {
    const std::lock_guard lock(mutex_);
    if (entries_.empty() || size_bytes_ + other_bytes_ <= budget_bytes) return void(budget_bytes_ = budget_bytes);
    step();
  }
}

SliceStore::Found SliceStore::find(const Key& key) {
  const std::lock_guard lock(mutex_);
  const auto place = places_.find(key);
  if (place == places_.end()) return {};
  Entry& entry = entries_[place->second];
  entry.lives = entry.full_lives;
  return entry.found;
}

void SliceStore::put(const Key& key, Found kept, double cost_rows) {
  const std::uint64_t size_bytes = (kept.rosters ? kept.rosters->size_bytes() : 0) + kEntryBytes +
                                   (kept.slice ? kept.slice->partial.size_bytes() : kept.page->size_bytes());
  const std::lock_guard lock(mutex_);
  const auto [place, is_new] = places_.try_emplace(key, entries_.size());
  Entry& entry = is_new ? entries_.emplace_back(key) : entries_[place->second];
  if (entry.found.position > kept.position) return;
  std::swap(entry.found, kept);  // The old one is freed outside the lock.
  size_bytes_ += size_bytes - std::exchange(entry.size_bytes, size_bytes);
  if (cost_rows > 0) {
    entry.full_lives = static_cast<std::uint8_t>(std::min(1 + cost_rows / static_cast<double>(size_bytes), 255.0));
  }
  entry.lives = entry.full_lives;
  while (!entries_.empty() && size_bytes_ + other_bytes_ > budget_bytes_) step();
}

void SliceStore::slight(const Key& key) {
  const std::lock_guard lock(mutex_);
  if (const auto place = places_.find(key); place != places_.end()) entries_[place->second].lives = 0;
}

void SliceStore::step() {
  if (hand_ >= entries_.size()) hand_ = 0;
  if (entries_[hand_].lives-- == 0) {
    TH_PROBE("slices.evicted");
    drop(hand_);
  }
  ++hand_;
}

void SliceStore::drop(std::size_t at) {
  size_bytes_ -= entries_[at].size_bytes;
  places_.erase(entries_[at].key);
  if (at + 1 < entries_.size()) {
    entries_[at] = std::move(entries_.back());
    places_[entries_[at].key] = at;
  }
  entries_.pop_back();
}

void SliceStore::erase(const Key& key) {
  const std::lock_guard lock(mutex_);
  if (const auto place = places_.find(key); place != places_.end()) drop(place->second);
}

void SliceStore::drop_if(absl::FunctionRef<bool(const Key&)> unwanted) {
  const std::lock_guard lock(mutex_);
  for (std::size_t at = entries_.size(); at-- > 0;) {
    if (unwanted(entries_[at].key)) drop(at);
  }
}

void SliceStore::age(double turns, std::uint64_t other_bytes) {
  const std::lock_guard lock(mutex_);
  other_bytes_ = other_bytes;
  steps_due_ += turns * static_cast<double>(entries_.size());
  for (; steps_due_ >= 1 && !entries_.empty(); --steps_due_) step();
}

std::uint64_t SliceStore::size_bytes() const {
  const std::lock_guard lock(mutex_);
  return size_bytes_ + other_bytes_;
}

}  // namespace th::slices
