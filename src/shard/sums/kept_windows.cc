#include "shard/sums/kept_windows.h"

#include "base/check.h"
#include "base/limits.h"

namespace th::sums {
namespace {

// Of Limits::partial_cache_bytes: 80 MiB, or some 15,000 windows. More would come out of the page cache.
constexpr std::uint64_t kOneIn = 16;
constexpr std::uint64_t kLeastCapacityBytes = 1_KiB;
// Those that go first are those whose lives end first.
constexpr Duration kLife = 3min;
constexpr Duration kProvenLife = 10min;
constexpr Duration kTendEvery = 30s;
// On either side. A day, a week and a month may start together, and so may those of several zones.
constexpr int kMostNeighbours = 6;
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
      account_([this] { return size_bytes(); },
               [this](std::uint64_t size_bytes) {
                 const std::lock_guard lock(mutex_);
                 shrink_to(confined_bytes_ = size_bytes);
               }) {}

bool KeptWindows::is_on() const { return env_.limits.partial_cache_bytes / kOneIn >= kLeastCapacityBytes; }

std::uint64_t KeptWindows::capacity_bytes() const {
  return std::min<std::uint64_t>(env_.limits.partial_cache_bytes / kOneIn, confined_bytes_);
}

KeptWindows::Place KeptWindows::find(std::uint64_t family, std::span<const rows::TableVersion* const> tables) {
  const Instant now = env_.loop.now();
  Place place{.family = family};
  const std::lock_guard lock(mutex_);
  for (const rows::TableVersion* table : tables) {
    Followed& followed = trails_[table->journal.get()];
    if (!followed.trail) followed.trail = std::make_shared<Trail>(++last_trail_, *table);
    followed.used = now;
    place.name = rows::mix_key(place.name, static_cast<std::int64_t>(followed.trail->id()));
    place.trails.push_back(followed.trail);
  }
  if (!std::exchange(is_tended_, true)) env_.loop.post([this] { next_tending_.start(kTendEvery, [this] { tend(); }); });
  return place;
}

std::unique_ptr<KeptWindow> KeptWindows::take(const Place& place, rows::Range window) {
  const std::lock_guard lock(mutex_);
  const auto found = windows_.find({place.family, place.name});
  if (found == windows_.end()) return nullptr;
  Slots& slots = found->second;
  auto nearest = slots.end();
  std::uint64_t least = UINT64_MAX;
  const auto look_at = [&](Slots::iterator each) {
    const std::uint64_t below = distance(each->first.first, window.min);
    const std::uint64_t above = distance(each->first.second, window.max);
    const std::uint64_t most = std::min(least, each->second.reach);
    if (below <= most && above <= most - below) std::tie(nearest, least) = std::pair(each, below + above);
  };
  auto before = slots.lower_bound({window.min, window.max});
  auto after = before;
  for (int step = 0; step < kMostNeighbours && least > 0; ++step) {
    if (after != slots.end()) look_at(after++);
    if (before != slots.begin()) look_at(--before);
  }
  if (nearest == slots.end()) return nullptr;
  windows_bytes_ -= nearest->second.size_bytes;
  std::unique_ptr<KeptWindow> kept = std::move(nearest->second.kept);
  slots.erase(nearest);
  return std::ranges::equal(kept->marks, place.trails, {}, &KeptWindow::Mark::trail, &Trail::id) ? std::move(kept)
                                                                                                 : nullptr;
}

void KeptWindows::put(const Place& place, std::unique_ptr<KeptWindow> kept) {
  const rows::Range window = kept->window;
  Slot slot{kept->reach, env_.loop.now() + (kept->is_proven ? kProvenLife : kLife), kept->size_bytes(), nullptr};
  slot.kept = std::move(kept);
  const std::lock_guard lock(mutex_);
  // Otherwise a few large ones would push out all others.
  if (slot.size_bytes > capacity_bytes() / 32) return;
  Slot& own = windows_[{place.family, place.name}][{window.min, window.max}];
  windows_bytes_ += slot.size_bytes - (own.kept ? own.size_bytes : 0);
  std::swap(own, slot);
  if (windows_bytes_ > capacity_bytes()) shrink_to(capacity_bytes() - capacity_bytes() / 16);
}

void KeptWindows::shrink_to(std::uint64_t size_bytes) {
  if (windows_bytes_ <= size_bytes) return;
  TH_PROBE("sums.windows_evicted");
  std::vector<Instant> lives;
  for (const auto& [name, slots] : windows_) {
    for (const auto& [ends, slot] : slots) lives.push_back(slot.wanted_until);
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
  absl::erase_if(windows_, [&](auto& named) {
    absl::erase_if(named.second, [&](const auto& each) {
      if (each.second.wanted_until <= instant) windows_bytes_ -= each.second.size_bytes;
      return each.second.wanted_until <= instant;
    });
    return named.second.empty();
  });
}

void KeptWindows::tend() {
  const Instant now = env_.loop.now();
  const std::lock_guard lock(mutex_);
  drop_unwanted_by(now);
  absl::erase_if(trails_, [now](const auto& each) { return each.second.used + kLife <= now; });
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
  std::uint64_t total = windows_bytes_;
  for (const auto& [journal, followed] : trails_) total += followed.trail->size_bytes();
  return total;
}

}  // namespace th::sums
