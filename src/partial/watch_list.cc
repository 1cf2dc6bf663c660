#include "partial/watch_list.h"

#include <absl/container/fixed_array.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace th {
namespace {

constexpr std::uint64_t kMostSeeds = 64;
constexpr std::uint64_t kMostPilots = 4096;
constexpr std::size_t kKeysOnTheStack = 2304;

auto bad_list() { return fail(Code::corrupt, "bad_watch_list", "a list of watched keys is damaged"); }

std::uint64_t odd_number(std::uint64_t number, std::uint64_t seed) {
  return checksum({reinterpret_cast<const char*>(&number), sizeof number}, seed) | 1;
}

}  // namespace

Result<WatchList> WatchList::make(Bytes keys, std::uint32_t bucket_bits) {
  WatchList list;
  list.edition_ = edition_of(keys, bucket_bits);
  list.keys_ = TH_TRY(Tallies::read(std::move(keys)));
  if (list.keys_->views().size() != 1 || list.keys().size() > kMostKeys || bucket_bits > kMostBucketBits)
    return bad_list();
  list.size_ = static_cast<std::uint32_t>(list.keys().size());
  list.bucket_bits_ = bucket_bits;
  std::vector<std::int64_t> ids(list.size_);
  for (std::uint32_t row = 0; row < ids.size(); ++row) ids[row] = id_of(list.keys(), row);
  std::vector<std::int64_t> sorted = ids;
  std::ranges::sort(sorted);
  if (std::ranges::adjacent_find(sorted) != sorted.end()) return bad_list();

  // At most two keys for each group, and one for every other entry.
  const auto bits = static_cast<int>(std::bit_width(std::max(list.size_, 4U) - 1));
  list.group_shift_ = 64 - (bits - 1);
  list.entry_shift_ = 64 - (bits + 1);
  for (std::uint64_t attempt = 0; attempt < kMostSeeds; ++attempt) {
    list.seed_ = odd_number(attempt, list.edition_);
    if (list.try_seed(ids)) return list;
  }
  return bad_list();
}

bool WatchList::try_seed(std::span<const std::int64_t> ids) {
  pilots_.assign(std::size_t{1} << (64 - group_shift_), 1);
  entries_.assign(std::size_t{1} << (64 - entry_shift_), {});
  const auto hash_of = [&](std::uint32_t row) { return static_cast<std::uint64_t>(ids[row]) * seed_; };
  using Group = absl::InlinedVector<std::uint32_t, 4>;
  std::vector<Group> groups(pilots_.size());
  for (std::uint32_t row = 0; row < ids.size(); ++row) groups[hash_of(row) >> group_shift_].push_back(row);
  std::ranges::stable_sort(groups, std::greater(), &Group::size);

  const auto try_pilot = [&](const Group& group, std::uint64_t pilot) {
    const auto entry_of = [&](std::uint32_t row) -> Entry& { return entries_[hash_of(row) * pilot >> entry_shift_]; };
    std::size_t placed = 0;
    for (; placed < group.size() && entry_of(group[placed]).slot == Entry().slot; ++placed)
      entry_of(group[placed]) = {ids[group[placed]], group[placed]};
    if (placed == group.size()) return true;
    while (placed > 0) entry_of(group[--placed]) = {};
    return false;
  };
  for (const Group& group : groups) {
    if (group.empty()) break;
    std::uint64_t attempt = 0;
    while (!try_pilot(group, odd_number(attempt, seed_))) {
      if (++attempt == kMostPilots) return false;
    }
    pilots_[hash_of(group[0]) >> group_shift_] = odd_number(attempt, seed_);
  }
  return true;
}

void WatchList::place(std::span<const std::int64_t> keys, std::uint32_t* __restrict slots) const {
  const std::uint64_t* const pilots = pilots_.data();
  const Entry* const entries = entries_.data();
  for (std::size_t at = 0; at < keys.size(); ++at) {
    const std::uint64_t hash = static_cast<std::uint64_t>(keys[at]) * seed_;
    const Entry& entry = entries[hash * pilots[hash >> group_shift_] >> entry_shift_];
    std::uint32_t is_other = 0U - static_cast<std::uint32_t>(entry.id != keys[at]);
    asm("" : "+r"(is_other));  // Otherwise the compiler branches on this coin toss.
    slots[at] = std::min(entry.slot | is_other, size_ + bucket_of(keys[at], bucket_bits_));
  }
}

// In passes, so that nothing branches on whether a key is watched.
void WatchList::place(std::span<const std::string_view> keys, std::uint32_t* slots) const {
  absl::FixedArray<std::int64_t, kKeysOnTheStack> ids(keys.size());
  std::ranges::transform(keys, ids.begin(), [](std::string_view key) { return id_of(key); });
  place(ids, slots);
  absl::FixedArray<std::uint32_t, kKeysOnTheStack> matches(keys.size());
  std::size_t count = 0;
  for (std::uint32_t at = 0; at < keys.size(); ++at) {
    matches[count] = at;
    count += slots[at] < size_ ? 1 : 0;
  }
  // Users can make two keys have one id.
  for (const std::uint32_t at : std::span(matches.data(), count)) {
    if (this->keys().bytes_key(slots[at]) != keys[at]) slots[at] = size_ + bucket_of(ids[at], bucket_bits_);
  }
}

}  // namespace th
