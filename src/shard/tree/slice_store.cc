#include "shard/tree/slice_store.h"

#include <algorithm>

#include "base/check.h"

namespace th::slices {
namespace {

// The entry, what it keeps, its place in the map, and the allocator's headers.
constexpr std::uint64_t kEntryBytes = 320;
// What is on trial may always take this share: a second of the builder's leaves, which are on the disk by then.
constexpr std::uint64_t kOnTrialOneIn = 8;
// What has long been on trial keeps this share: the first slices of some dozen questions over a year.
constexpr std::uint64_t kLongOnTrialOneIn = 16;
constexpr std::uint64_t kLeavesOneIn = 6;
// A sweep of some thousand fleeting entries holds the lock for about a millisecond.
constexpr std::uint32_t kAgesBetweenSweeps = 5;

bool is_fleeting(SliceStore::Kind kind) {
  using enum SliceStore::Kind;
  return kind == stack || kind == block_of_sheet || kind == run_of_sheet || kind == step_sums;
}

}  // namespace

SliceStore::SliceStore(std::uint64_t budget_bytes)
    : budget_bytes_(budget_bytes),
      account_([this] { return size_bytes(); },
               [this, budget_bytes](std::uint64_t most) { confine(std::min(most, budget_bytes)); }) {}

// A step at a time, so that calls find their slices meanwhile.
void SliceStore::confine(std::uint64_t budget_bytes) {
  for (;;) {
    const std::lock_guard lock(mutex_);
    if (!exceeds(budget_bytes)) return void(budget_bytes_ = budget_bytes);
    make_room(budget_bytes);
  }
}

SliceStore::Clock& SliceStore::clock_of(const Key& key, Use use) {
  const bool is_leaf = key.kind == Kind::leaf && use == Use::lasting;
  return clocks_.try_emplace({Family::account_in(key.family), use, is_leaf}, use, is_leaf).first->second;
}

void SliceStore::note_use(Place entry) {
  entry->lives = entry->full_lives;
  if (entry->clock->use == Use::lasting) return;
  Clock& proven = clock_of(entry->key, Use::lasting);
  Clock& trial = *std::exchange(entry->clock, &proven);
  proven.entries.splice(proven.entries.end(), trial.entries, entry);
  proven.size_bytes += entry->size_bytes;
  if (proven.has_leaves) leaf_bytes_ += entry->size_bytes;
  trial.size_bytes -= entry->size_bytes;
}

Shared SliceStore::find(const Key& key, Use use) {
  const std::lock_guard lock(mutex_);
  const auto place = places_.find(key);
  if (place == places_.end()) return nullptr;
  place->second->used_at = ages_;
  was_used_ = true;
  if (use == Use::lasting) note_use(place->second);
  return place->second->kept;
}

void SliceStore::prefetch(absl::Span<const Key> keys) const {
  constexpr std::size_t kCountBytes = 16;  // make_shared puts the reference counts just before the object.
  absl::InlinedVector<const Entry*, 24> entries;
  const std::lock_guard lock(mutex_);
  for (const Key& key : keys) places_.prefetch(key);
  for (const Key& key : keys) {
    if (const auto place = places_.find(key); place != places_.end())
      rows::prefetch(entries.emplace_back(&*place->second), sizeof(Entry));
  }
  for (const Entry* entry : entries)
    rows::prefetch(reinterpret_cast<const char*>(entry->kept.get()) - kCountBytes, kCountBytes + sizeof(Kept));
  for (const Entry* entry : entries) {
    rows::prefetch(entry->kept->slice.tallies.data(), kUsualPartialBytes / 2);
    rows::prefetch(entry->kept->slice.floors.data(), 1);
  }
}

Shared SliceStore::put(const Key& key, Kept kept, double cost_rows, Use use) {
  Bytes& tallies = kept.slice.tallies;
  if (tallies.capacity() > tallies.size() + tallies.size() / 16 + kUsualPartialBytes) tallies.shrink_to_fit();
  const std::uint64_t size_bytes = kEntryBytes + tallies.capacity() +
                                   (kept.dead && key.kind == Kind::part ? std::span(*kept.dead).size_bytes() : 0) +
                                   (kept.other ? kept.other->size_bytes() : 0);
  auto shared = std::make_shared<const Kept>(std::move(kept));
  Shared old;  // It is freed outside the lock.
  const std::lock_guard lock(mutex_);
  const auto [place, is_new] = places_.try_emplace(key);
  if (is_new) {
    Clock& clock = clock_of(key, use);
    place->second = clock.entries.insert(clock.entries.end(), {key, nullptr, &clock});
    place->second->entered_at = ages_;
    if (is_fleeting(key.kind)) fleeting_.insert(key);
  }
  Entry& entry = *place->second;
  entry.used_at = ages_;
  old = std::exchange(entry.kept, shared);
  entry.clock->size_bytes += size_bytes - entry.size_bytes;
  if (entry.clock->has_leaves) leaf_bytes_ += size_bytes - entry.size_bytes;
  size_bytes_ += size_bytes - std::exchange(entry.size_bytes, size_bytes);
  entry.full_lives = static_cast<std::uint8_t>(std::min(1 + cost_rows / static_cast<double>(size_bytes), 255.0));
  if (use == Use::lasting) note_use(place->second);
  while (exceeds(budget_bytes_)) make_room(budget_bytes_);
  return shared;
}

bool SliceStore::exceeds(std::uint64_t budget_bytes) const {
  return !places_.empty() && (size_bytes_ + other_bytes_ > budget_bytes || leaf_bytes_ > budget_bytes / kLeavesOneIn);
}

void SliceStore::make_room(std::uint64_t budget_bytes) {
  const auto may_lose = [only_leaves = leaf_bytes_ > budget_bytes / kLeavesOneIn](const Clock& clock) {
    return clock.size_bytes != 0 && (clock.has_leaves || !only_leaves);
  };
  std::uint64_t on_trial_bytes = 0;
  for (const auto& [name, clock] : clocks_) on_trial_bytes += clock.use == Use::in_passing ? clock.size_bytes : 0;
  const Use due = on_trial_bytes > budget_bytes / kOnTrialOneIn ? Use::in_passing : Use::lasting;
  Clock& clock = std::ranges::max_element(clocks_, {}, [&](const auto& each) {
                   return std::tuple(may_lose(each.second), each.second.use == due, each.second.size_bytes);
                 })->second;
  if (clock.use == Use::in_passing) clock.entries.front().lives = 0;
  step(clock);
}

void SliceStore::step(Clock& clock) {
  const auto hand = clock.entries.begin();
  if (hand->lives-- != 0) return clock.entries.splice(clock.entries.end(), clock.entries, hand);
  TH_PROBE("slices.evicted");
  drop(hand);
}

void SliceStore::drop(Place entry) {
  size_bytes_ -= entry->size_bytes;
  if (entry->clock->has_leaves) leaf_bytes_ -= entry->size_bytes;
  entry->clock->size_bytes -= entry->size_bytes;
  places_.erase(entry->key);
  if (is_fleeting(entry->key.kind)) fleeting_.erase(entry->key);
  entry->clock->entries.erase(entry);
}

void SliceStore::drop(const Key& key) {
  const std::lock_guard lock(mutex_);
  if (const auto place = places_.find(key); place != places_.end()) drop(place->second);
}

void SliceStore::drop_on_trial(std::span<const Key> keys) {
  for (const Key& key : keys) {
    const std::lock_guard lock(mutex_);
    const auto place = places_.find(key);
    if (place != places_.end() && place->second->clock->use == Use::in_passing) drop(place->second);
  }
}

void SliceStore::drop_if(absl::FunctionRef<bool(const Key&)> unwanted) {
  const std::lock_guard lock(mutex_);
  for (auto& [name, clock] : clocks_) {
    for (auto next = clock.entries.begin(); next != clock.entries.end();) {
      if (const auto entry = next++; unwanted(entry->key)) drop(entry);
    }
  }
}

void SliceStore::age(double turns, std::uint64_t other_bytes) {
  std::vector<Shared> unused;  // They are freed outside the lock.
  const std::lock_guard lock(mutex_);
  other_bytes_ = other_bytes;
  const bool sweeps = std::exchange(was_used_, false) && ++ages_ % kAgesBetweenSweeps == 0;
  for (auto next = fleeting_.begin(); sweeps && next != fleeting_.end();) {
    const auto entry = places_.at(*next++);
    if (ages_ - entry->used_at < kFleetingAges) continue;
    unused.push_back(std::move(entry->kept));
    drop(entry);
  }
  for (auto& [name, clock] : clocks_) {
    while (clock.use == Use::in_passing && clock.size_bytes > budget_bytes_ / kLongOnTrialOneIn &&
           ages_ - clock.entries.front().entered_at >= kFleetingAges) {
      unused.push_back(std::move(clock.entries.front().kept));
      drop(clock.entries.begin());
    }
    clock.steps_due += turns * static_cast<double>(clock.entries.size());
    for (; clock.steps_due >= 1 && !clock.entries.empty(); --clock.steps_due) step(clock);
  }
  std::erase_if(clocks_, [](const auto& each) { return each.second.entries.empty(); });
}

std::uint64_t SliceStore::size_bytes() const {
  const std::lock_guard lock(mutex_);
  return size_bytes_ + other_bytes_;
}

}  // namespace th::slices
