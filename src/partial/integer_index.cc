#include "partial/integer_index.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <array>
#include <bit>

#include "partial/column_loops.h"

// Highway compiles the part of this file in HWY_NAMESPACE once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "partial/integer_index.cc"
#include <hwy/foreach_target.h>
// The order of these two matters.
#include <hwy/highway.h>

#ifndef TH_INTEGER_INDEX_SHARED
#define TH_INTEGER_INDEX_SHARED
namespace th {
namespace {

constexpr std::size_t kBatch = 1024;  // Its keys, numbers and misses take a third of the first-level cache.
constexpr std::size_t kMostLanes = 16;

// One multiplication alone would bunch up keys that step by certain amounts.
[[gnu::always_inline]] inline std::uint64_t hashed_slot(std::int64_t key, const IntegerIndex::Layout& layout) {
  const std::uint64_t bits = (static_cast<std::uint64_t>(key) ^ layout.base) * 0x9e3779b97f4a7c15;
  return (bits ^ (bits >> 32)) * (layout.base | 1) >> layout.shift;
}

}  // namespace
}  // namespace th
#endif

HWY_BEFORE_NAMESPACE();
namespace th::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Numbers the keys that are in their first slots. Lists the places of the others, and returns how many they are.
std::size_t look_up_batch(std::span<const std::int64_t> batch, IntegerIndex::Layout layout,
                          const std::uint32_t* __restrict slots, const std::int64_t* __restrict known,
                          std::uint32_t* __restrict numbers, std::uint32_t* __restrict missed) {
  const std::int64_t* __restrict const keys = batch.data();
  const std::size_t count = batch.size();
  if (layout.shift == 0) {
    // The slot after the last stays empty.
    for (std::size_t i = 0; i < count; ++i)
      numbers[i] = slots[std::min(static_cast<std::uint64_t>(keys[i]) - layout.base, layout.slots)] - 1;
  } else {
    for (std::size_t i = 0; i < count; ++i) numbers[i] = slots[hashed_slot(keys[i], layout)];
    for (std::size_t i = 0; i < count; ++i)
      numbers[i] = (numbers[i] & -std::uint32_t{known[numbers[i]] == keys[i]}) - 1;
  }
  const hn::CappedTag<std::uint32_t, kMostLanes> lanes;
  std::size_t found = 0;
  std::uint32_t at = 0;
  for (auto places = hn::Iota(lanes, 0); at + hn::Lanes(lanes) <= count; at += hn::Lanes(lanes)) {
    const auto misses = hn::Eq(hn::LoadU(lanes, numbers + at), hn::Set(lanes, UINT32_MAX));
    hn::StoreU(hn::Compress(places, misses), lanes, missed + found);
    found += hn::CountTrue(lanes, misses);
    places = hn::Add(places, hn::Set(lanes, hn::Lanes(lanes)));
  }
  for (; at < count; ++at) {
    missed[found] = at;
    found += numbers[at] == UINT32_MAX ? 1 : 0;
  }
  return found;
}

}  // namespace th::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace th {
namespace {

HWY_EXPORT(look_up_batch);

constexpr std::size_t kCachedSlots = 1 << 19;  // These fill a second-level cache of 2 MiB.
// Room for these from the start, since the first keys often come one by one.
constexpr std::size_t kFewestKeys = 16;
constexpr std::size_t kFewestSlots = 64;

// Small tables stay sparse, as a collision costs more than their memory.
std::size_t keys_that_fit(std::size_t slots) { return slots / (slots <= kCachedSlots / 4 ? 8 : 4); }

}  // namespace

// The slot that holds `key`, or the empty one where it belongs.
std::size_t IntegerIndex::slot_of(std::int64_t key) const {
  if (layout_.shift == 0) return std::min(static_cast<std::uint64_t>(key) - layout_.base, layout_.slots);
  std::size_t slot = hashed_slot(key, layout_);
  while (slots_[slot] != 0 && keys_[slots_[slot]] != key) slot = (slot + 1) & (layout_.slots - 1);
  return slot;
}

std::optional<std::uint32_t> IntegerIndex::find(std::int64_t key) const {
  const std::uint32_t entry = size_ == 0 ? 0 : slots_[slot_of(key)];
  return entry == 0 ? std::nullopt : std::optional(entry - 1);
}

std::uint32_t IntegerIndex::insert(std::int64_t key) {
  if (const auto number = find(key)) return *number;
  constexpr std::array<std::uint32_t, 1> kOnly{};
  if (!has_room({&key, 1}, kOnly)) make_room({&key, 1}, 1);
  std::uint32_t number = 0;
  enter(&key, kOnly, &number);
  return number;
}

void IntegerIndex::insert(std::span<const std::int64_t> keys, std::uint32_t* numbers) {
  if (slots_.empty() && !keys.empty()) make_room(keys, keys.size());
  std::array<std::uint32_t, kBatch + kMostLanes> places;  // NOLINT(*-member-init): written before it is read
  while (!keys.empty()) {
    const auto batch = keys.first(std::min(keys.size(), kBatch));
    const std::span missed(places.data(), HWY_DYNAMIC_DISPATCH(look_up_batch)(batch, layout_, slots_.data(),
                                                                              keys_.data(), numbers, places.data()));
    if (!has_room(batch, missed)) make_room(keys, missed.size() * keys.size() / batch.size());
    enter(batch.data(), missed, numbers);
    keys = keys.subspan(batch.size());
    numbers += batch.size();
  }
}

bool IntegerIndex::has_room(std::span<const std::int64_t> keys, std::span<const std::uint32_t> missed) const {
  if (layout_.shift != 0) return size_ + missed.size() <= keys_that_fit(layout_.slots);
  return std::ranges::all_of(
      missed, [&](std::uint32_t at) { return static_cast<std::uint64_t>(keys[at]) - layout_.base < layout_.slots; });
}

// Neither loop branches on whether a key is new, which no processor can predict. Nor does any address that they store
// to depend on a slot's content, or each load would wait for the key before it.
void IntegerIndex::enter(const std::int64_t* keys, std::span<const std::uint32_t> missed, std::uint32_t* numbers) {
  if (keys_.size() <= size_ + missed.size()) keys_.resize(size_ + missed.size() + 1);
  std::uint32_t* const slots = slots_.data();
  std::int64_t* const known = keys_.data();
  const Layout layout = layout_;
  std::uint32_t size = size_;
  const auto take = [&](std::size_t slot, std::uint32_t found, std::uint32_t at, std::int64_t key) {
    known[size + 1] = key;
    size += found == 0 ? 1 : 0;
    const std::uint32_t entry = found | (size & -std::uint32_t{found == 0});
    slots[slot] = entry;
    numbers[at] = entry - 1;
  };
  if (layout.shift == 0) {
    for (const std::uint32_t at : missed) {
      const std::size_t slot = static_cast<std::uint64_t>(keys[at]) - layout.base;
      take(slot, slots[slot], at, keys[at]);
    }
  } else {
    const int sign_shift = layout.shift | 32;  // At least 32, but not a constant.
    for (const std::uint32_t at : missed) {
      const std::int64_t key = keys[at];
      std::size_t slot = hashed_slot(key, layout);
      // Whether the slot is in use for another key, as one test: the compiler would split a plain && into two branches.
      while (((known[slots[slot]] ^ key) & (-std::int64_t{slots[slot]} >> sign_shift)) != 0) [[unlikely]]
        slot = (slot + 1) & (layout.slots - 1);
      take(slot, slots[slot], at, key);
    }
  }
  size_ = size;
}

// For all the `coming` keys, of which about `new_keys` are new.
void IntegerIndex::make_room(std::span<const std::int64_t> coming, std::size_t new_keys) {
  if (keys_.empty()) keys_.resize(std::max(new_keys + 1, kFewestKeys));
  auto [lowest, highest] = extremes_of(coming);
  if (size_ != 0) {
    const Extremes held = extremes_of(std::span(keys_).subspan(1, size_));
    lowest = std::min(lowest, held.lowest);
    highest = std::max(highest, held.highest);
  }
  const std::uint64_t spread = static_cast<std::uint64_t>(highest) - static_cast<std::uint64_t>(lowest);
  std::size_t hashed = 32;
  while (keys_that_fit(hashed) < size_ + new_keys) hashed *= 2;
  if (spread < std::max(hashed * 3 / 2, std::min(4 * hashed, kCachedSlots))) {
    // With a margin, so that keys that creep outwards cause few new tables.
    const std::uint64_t margin = spread / (layout_.shift == 0 && layout_.slots > spread / 2 ? 4 : 32) + 8;
    layout_ = {static_cast<std::uint64_t>(lowest) - margin, spread + 1 + 2 * margin};
  } else {
    layout_ = {absl::Hash<std::size_t>{}(hashed), hashed, std::countl_zero(hashed) + 1};
  }
  if (layout_.slots >= kFewestSlots || slots_.capacity() != kFewestSlots) {
    slots_ = std::vector<std::uint32_t>();  // Freed first, for the new table to reuse.
    slots_.reserve(std::max<std::size_t>(layout_.slots + 1, kFewestSlots));
  }
  slots_.assign(layout_.slots + 1, 0);
  std::uint32_t* const slots = slots_.data();
  const Layout layout = layout_;
  for (std::uint32_t entry = 0; const std::int64_t key : std::span(keys_).subspan(1, size_)) {
    std::size_t slot = layout.shift == 0 ? static_cast<std::uint64_t>(key) - layout.base : hashed_slot(key, layout);
    while (slots[slot] != 0) slot = (slot + 1) & (layout.slots - 1);
    slots[slot] = ++entry;
  }
}

void IntegerIndex::clear() {
  if (layout_.slots > 128 * (std::size_t{size_} + 256)) *this = {};
  if (size_ != 0) std::ranges::fill(slots_, 0);
  size_ = 0;
}

}  // namespace th
#endif
