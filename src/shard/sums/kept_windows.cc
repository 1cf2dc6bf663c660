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
// A full trail, with its copies and what its journal holds, takes so many times that. Many trails so get less each.
constexpr std::uint64_t kFullTrail = 4;
constexpr std::uint64_t kLeastCapacityBytes = 1_KiB;
// Those that go first are those whose lives end first.
constexpr Duration kLife = 3min;
constexpr Duration kLikelyLife = 8min;  // Another family has had the same ends, as with a calendar's days.
constexpr Duration kProvenLife = 10min;
constexpr Duration kTendEvery = 30s;
// On either side. A day, a week and a month may start together, and so may those of several zones.
constexpr int kMostNeighbours = 6;
constexpr std::size_t kMostSliding = 8;
// Calls for some of a cluster's partitions give a host of four up to fifteen.
constexpr std::size_t kMostSets = 32;
constexpr std::size_t kMostPrefetchedBytes = 1_KiB;
constexpr std::size_t kBookkeepingBytes = 160;

std::uint64_t distance(std::int64_t one, std::int64_t other) {
  return rows::Range{std::min(one, other), std::max(one, other)}.spread();
}

void add_trail(KeptWindows::Place& place, std::shared_ptr<Trail> trail) {
  place.name = rows::mix_key(place.name, static_cast<std::int64_t>(trail->id()));
  place.trails.push_back(std::move(trail));
}

}  // namespace

std::unique_ptr<KeptWindow> KeptWindow::among(std::span<const bool> has) const {
  auto copy = std::make_unique<KeptWindow>(KeptWindow{
      .window = window, .reach = reach, .slides = slides, .legend = legend, .values = values, .layout = layout});
  const Mark* mark = marks.data();
  for (const bool is_own : has) copy->marks.push_back(is_own ? *mark++ : Mark());
  if (layout && !layout->tops().empty()) copy->tops = tops.among(*layout, has);
  return copy;
}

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

std::optional<KeptWindows::Place> KeptWindows::find(std::uint64_t family,
                                                    std::span<const rows::TableVersion* const> tables,
                                                    Instant read_since) {
  const Instant now = env_.loop.now();
  Place place{.family = family, .read_since = read_since};
  const std::lock_guard lock(mutex_);
  if (read_since <= purged_at_) return std::nullopt;
  const std::uint64_t one_in = std::max(kTrailsOneIn, kFullTrail * std::max(trails_.size(), tables.size()));
  place.trail_bytes = std::max(env_.limits.partial_cache_bytes / kOneIn / one_in, kLeastTrailBytes);
  for (const rows::TableVersion* table : tables) {
    Followed& followed = trails_[table->journal.get()];
    if (!followed.trail) followed.trail = std::make_shared<Trail>(++last_trail_, *table, place.trail_bytes);
    followed.used = now;
    add_trail(place, followed.trail);
  }
  note_set(place);
  tend_soon();
  return place;
}

void KeptWindows::tend_soon() {
  if (!std::exchange(is_tended_, true)) env_.loop.post([this] { next_tending_.start(kTendEvery, [this] { tend(); }); });
}

void KeptWindows::note_set(const Place& place) {
  auto set = std::ranges::find(sets_, place.name, &Set::name);
  if (set == sets_.end()) {
    if (sets_.size() == kMostSets) sets_.pop_back();
    set = sets_.insert(sets_.end(), {place.name});
    for (const auto& trail : place.trails) set->trails.push_back(trail->id());
  }
  std::rotate(sets_.begin(), set, set + 1);
}

// The largest first.
std::vector<KeptWindows::Place> KeptWindows::parts_of(const Place& place) {
  std::vector<Place> parts;
  const std::lock_guard lock(mutex_);
  for (const auto& [name, trails] : sets_) {
    if (trails.size() >= place.trails.size() || 2 * trails.size() < place.trails.size() ||
        !windows_.contains({place.family, name}))
      continue;
    Place part{.family = place.family, .read_since = place.read_since};
    for (const auto& trail : place.trails) {
      if (part.trails.size() < trails.size() && trails[part.trails.size()] == trail->id()) add_trail(part, trail);
    }
    if (part.trails.size() == trails.size()) parts.push_back(std::move(part));
  }
  std::ranges::stable_sort(parts, std::greater(), [](const Place& part) { return part.trails.size(); });
  return parts;
}

std::unique_ptr<KeptWindow> KeptWindows::copy_part(const Place& place, rows::Range window) {
  for (const Place& part : parts_of(place)) {
    std::unique_ptr<KeptWindow> kept = take(part, window);
    if (!kept) continue;
    absl::InlinedVector<bool, 8> has;
    for (std::size_t own = 0; const auto& trail : place.trails) {
      has.push_back(own < part.trails.size() && part.trails[own] == trail);
      own += has.back() ? 1 : 0;
    }
    std::unique_ptr<KeptWindow> copy = kept->among(has);
    put(part, std::move(kept));
    return copy;
  }
  return nullptr;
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
  if (place.read_since <= purged_at_) return;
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
  tend_soon();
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

void KeptWindows::purge() {
  const std::lock_guard lock(mutex_);
  purged_at_ = env_.loop.now();
  drop_unwanted_by(Instant::max());
  trails_.clear();
}

std::uint64_t KeptWindows::size_bytes() const {
  const std::lock_guard lock(mutex_);
  return windows_bytes_ + trails_bytes();
}

// Those that no order has used for the longest go first. Their windows are of no more use, and go in their turn.
void KeptWindows::fit_trails(std::uint64_t size_bytes) {
  if (trails_bytes() <= size_bytes) return;
  std::vector<std::tuple<Instant, std::uint64_t, const rows::Journal*>> by_use;
  for (const auto& [journal, followed] : trails_) by_use.emplace_back(followed.used, followed.trail->id(), journal);
  std::ranges::sort(by_use, std::greater());
  std::uint64_t total = 0;
  for (const auto& [used, id, journal] : by_use) {
    total += trails_.at(journal).trail->size_bytes();
    if (total > size_bytes) trails_.erase(journal);
  }
}

std::uint64_t KeptWindows::trails_bytes() const {
  std::uint64_t total = 0;
  for (const auto& [journal, followed] : trails_) total += followed.trail->size_bytes();
  return total;
}

}  // namespace th::sums
