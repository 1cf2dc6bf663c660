#include "shard/tree/slice_store.h"

#include <algorithm>

#include "base/check.h"

namespace th::slices {
namespace {

// The entry, what it keeps, its place in the map, and the allocator's headers.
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

Shared SliceStore::find(const Key& key, Use use) {
  const std::lock_guard lock(mutex_);
  const auto place = places_.find(key);
  if (place == places_.end()) return nullptr;
  Entry& entry = entries_[place->second];
  if (use == Use::lasting) entry.lives = entry.full_lives;
  return entry.kept;
}

Shared SliceStore::put(const Key& key, Kept kept, double cost_rows, Use use) {
  Bytes& tallies = kept.slice.tallies;
  if (tallies.capacity() > tallies.size() + tallies.size() / 4 + kUsualPartialBytes) tallies.shrink_to_fit();
  const std::uint64_t size_bytes = kEntryBytes + tallies.capacity() +
                                   (kept.dead && key.kind == Kind::part ? std::span(*kept.dead).size_bytes() : 0) +
                                   (kept.sheet ? kept.sheet->size_bytes() : 0);
  auto shared = std::make_shared<const Kept>(std::move(kept));
  Shared old;  // It is freed outside the lock.
  const std::lock_guard lock(mutex_);
  const auto [place, is_new] = places_.try_emplace(key, entries_.size());
  Entry& entry = is_new ? entries_.emplace_back(key) : entries_[place->second];
  old = std::exchange(entry.kept, shared);
  size_bytes_ += size_bytes - std::exchange(entry.size_bytes, size_bytes);
  entry.full_lives = static_cast<std::uint8_t>(std::min(1 + cost_rows / static_cast<double>(size_bytes), 255.0));
  if (use == Use::lasting) entry.lives = entry.full_lives;
  while (!entries_.empty() && size_bytes_ + other_bytes_ > budget_bytes_) step();
  return shared;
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
