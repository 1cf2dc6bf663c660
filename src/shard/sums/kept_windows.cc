#include "shard/sums/kept_windows.h"

#include "base/check.h"
#include "base/limits.h"
#include "base/metrics.h"
#include "shard/sums/trail.h"

namespace th::sums {
namespace {

// Of Limits::partial_cache_bytes: 80 MiB, or some 15,000 windows. More would come out of the page cache.
constexpr std::uint64_t kOneIn = 16;
// Of that, for each: 640 KiB, or the memory tables of some thousand rows.
constexpr std::uint64_t kTrailsOneIn = 128;
constexpr std::uint64_t kLeastTrailBytes = 64_KiB;
constexpr std::uint64_t kLeastCapacityBytes = 1_KiB;
// Those that go first are those whose lives end first.
constexpr Duration kLife = 3min;
constexpr Duration kLikelyLife = 8min;  // Another family has had the same ends, as with a calendar's days.
constexpr Duration kProvenLife = 10min;
constexpr Duration kTendEvery = 30s;
// On either side. A day, a week and a month may start together, and so may those of several zones.
constexpr int kMostNeighbours = 6;
constexpr std::size_t kMostSliding = 8;
constexpr std::size_t kMostPrefetchedBytes = 1_KiB;
constexpr std::size_t kBookkeepingBytes = 160;

std::uint64_t distance(std::int64_t one, std::int64_t other) {
  return rows::Range{std::min(one, other), std::max(one, other)}.spread();
}

}  // namespace

std::size_t KeptWindow::size_bytes() const {
  return sizeof *this + kBookkeepingBytes + marks.size() * sizeof(Mark) + legend.capacity() +
         values.capacity() * sizeof(Int128) + tops.size_bytes();
}

KeptWindows::KeptWindows(Env& env)
    : env_(env),
      next_tending_(env.loop),
      size_gauge_(env.metrics.gauge("sums_kept_window_bytes", "Memory held by kept windows")),
      account_([this] { return size_bytes(); },
               [this](std::uint64_t size_bytes) {
                 const std::lock_guard lock(mutex_);
                 fit_trails(size_bytes);
                 shrink_to(confined_bytes_ = size_bytes - std::min(size_bytes, trails_bytes()));
               }) {}

bool KeptWindows::is_on() const { return env_.limits.partial_cache_bytes / kOneIn >= kLeastCapacityBytes; }

std::uint64_t KeptWindows::capacity_bytes() const {
  return std::min<std::uint64_t>(env_.limits.partial_cache_bytes / kOneIn, confined_bytes_);
}

KeptWindows::Place KeptWindows::find(std::uint64_t family, std::span<const rows::TableVersion* const> tables) {
  const Instant now = env_.loop.now();
  const std::uint64_t trail_bytes = std::max(env_.limits.partial_cache_bytes / kOneIn / kTrailsOneIn, kLeastTrailBytes);
  Place place{.family = family};
  const std::lock_guard lock(mutex_);
  for (const rows::TableVersion* table : tables) {
    Followed& followed = trails_[table->journal.get()];
    if (!followed.trail) followed.trail = std::make_shared<Trail>(++last_trail_, *table, trail_bytes);
    followed.used = now;
    place.name = rows::mix_key(place.name, static_cast<std::int64_t>(followed.trail->id()));
    place.trails.push_back(followed.trail);
  }
  if (!std::exchange(is_tended_, true)) env_.loop.post([this] { next_tending_.start(kTendEvery, [this] { tend(); }); });
  return place;
}

KeptWindows::Slot KeptWindows::take_nearest(Windows& windows, Ends ends) {
  auto& [sliding, resting] = windows;
  std::uint64_t least = UINT64_MAX;
  const auto is_nearer = [&](const auto& each) {
    const std::uint64_t below = distance(each.first.first, ends.first);
    const std::uint64_t above = distance(each.first.second, ends.second);
    const std::uint64_t most = std::min(least, each.second.reach);
    if (below > most || above > most - below) return false;
    least = below + above;
    return true;
  };
  auto slid = sliding.end();
  for (auto each = sliding.begin(); each != sliding.end(); ++each) slid = is_nearer(*each) ? each : slid;
  auto rested = resting.end();
  if (slid == sliding.end() || least > slid->second.reach / 8) {
    const auto look_at = [&](auto each) { rested = is_nearer(*each) ? each : rested; };
    auto before = resting.lower_bound(ends);
    auto after = before;
    for (int step = 0; step < kMostNeighbours && least > 0; ++step) {
      if (after != resting.end()) look_at(after++);
      if (before != resting.begin()) look_at(--before);
    }
  }
  if (rested != resting.end()) return std::move(resting.extract(rested).mapped());
  if (slid == sliding.end()) return {};
  Slot slot = std::move(slid->second);
  sliding.erase(slid);
  return slot;
}

std::unique_ptr<KeptWindow> KeptWindows::take(const Place& place, rows::Range window) {
  const std::lock_guard lock(mutex_);
  const auto found = windows_.find({place.family, place.name});
  if (found == windows_.end() || window.empty()) return nullptr;
  Slot slot = take_nearest(found->second, {window.min, window.max});
  if (!slot.kept) return nullptr;
  windows_bytes_ -= slot.size_bytes;
  const KeptWindow& kept = *slot.kept;
  rows::prefetch(&kept, sizeof kept);
  rows::prefetch(kept.legend.data(), 1);
  rows::prefetch(kept.values.data(), std::min(std::span(kept.values).size_bytes(), kMostPrefetchedBytes));
  if (!std::ranges::equal(kept.marks, place.trails, {}, &KeptWindow::Mark::trail, &Trail::id)) return nullptr;
  return std::move(slot.kept);
}

bool KeptWindows::was_seen(rows::Range window) {
  const std::uint64_t hash = rows::mix_key(rows::mix_key(0, window.min), window.max);
  return std::exchange(seen_[hash % seen_.size()], hash >> 32) == hash >> 32;
}

void KeptWindows::put(const Place& place, std::unique_ptr<KeptWindow> kept) {
  const bool slides = kept->slides;
  const Instant now = env_.loop.now();
  std::pair<Ends, Slot> entry{Ends{kept->window.min, kept->window.max}, Slot{kept->reach, now, kept->size_bytes()}};
  const std::lock_guard lock(mutex_);
  // Its trails have all gone since find(), perhaps for a purge of values that it holds.
  if (std::ranges::none_of(trails_, [&](const auto& each) { return each.second.trail == place.trails[0]; })) return;
  // Otherwise a few large ones would push out all others.
  if (entry.second.size_bytes > capacity_bytes() / 32) return;
  entry.second.wanted_until += kept->is_proven ? kProvenLife : was_seen(kept->window) ? kLikelyLife : kLife;
  entry.second.kept = std::move(kept);
  windows_bytes_ += entry.second.size_bytes;
  auto& [sliding, resting] = windows_[{place.family, place.name}];
  if (slides) sliding.emplace_back(entry.first, std::exchange(entry.second, Slot()));
  if (sliding.size() > kMostSliding) {
    entry = std::move(sliding.front());
    sliding.erase(sliding.begin());
  }
  if (entry.second.kept) {
    std::swap(resting.try_emplace(entry.first, Slot()).first->second, entry.second);
    windows_bytes_ -= entry.second.size_bytes;
  }
  if (windows_bytes_ > capacity_bytes()) shrink_to(capacity_bytes() - capacity_bytes() / 16);
}

void KeptWindows::shrink_to(std::uint64_t size_bytes) {
  if (windows_bytes_ <= size_bytes) return;
  TH_PROBE("sums.windows_evicted");
  std::vector<Instant> lives;
  for (const auto& [name, windows] : windows_) {
    for (const auto& [ends, slot] : windows.sliding) lives.push_back(slot.wanted_until);
    for (const auto& [ends, slot] : windows.resting) lives.push_back(slot.wanted_until);
  }
  // It takes them to be of one size, and so may need a few rounds.
  for (auto first = lives.begin(); windows_bytes_ > size_bytes;) {
    const double excess = 1 - static_cast<double>(size_bytes) / static_cast<double>(windows_bytes_);
    const auto last = first + static_cast<std::ptrdiff_t>(excess * static_cast<double>(lives.end() - first - 1));
    std::nth_element(first, last, lives.end());
    drop_unwanted_by(*last);
    first = last + 1;
  }
}

void KeptWindows::drop_unwanted_by(Instant instant) {
  const auto goes = [&](const auto& each) {
    if (each.second.wanted_until <= instant) windows_bytes_ -= each.second.size_bytes;
    return each.second.wanted_until <= instant;
  };
  absl::erase_if(windows_, [&](auto& named) {
    auto& [sliding, resting] = named.second;
    std::erase_if(sliding, goes);
    absl::erase_if(resting, goes);
    return sliding.empty() && resting.empty();
  });
}

void KeptWindows::tend() {
  const Instant now = env_.loop.now();
  const std::lock_guard lock(mutex_);
  drop_unwanted_by(now);
  absl::erase_if(trails_, [now](const auto& each) { return each.second.used + kLife <= now; });
  fit_trails(env_.limits.partial_cache_bytes / kOneIn);
  size_gauge_.Set(static_cast<double>(windows_bytes_ + trails_bytes()));
  is_tended_ = !windows_.empty() || !trails_.empty();
  if (is_tended_) next_tending_.start(kTendEvery, [this] { tend(); });
}

void KeptWindows::clear() {
  const std::lock_guard lock(mutex_);
  drop_unwanted_by(Instant::max());
  trails_.clear();
}

std::uint64_t KeptWindows::size_bytes() const {
  const std::lock_guard lock(mutex_);
  return windows_bytes_ + trails_bytes();
}

// A window needs the trails of all its partitions.
void KeptWindows::fit_trails(std::uint64_t size_bytes) {
  if (trails_bytes() <= size_bytes) return;
  drop_unwanted_by(Instant::max());
  trails_.clear();
}

std::uint64_t KeptWindows::trails_bytes() const {
  std::uint64_t total = 0;
  for (const auto& [journal, followed] : trails_) total += followed.trail->size_bytes();
  return total;
}

}  // namespace th::sums
