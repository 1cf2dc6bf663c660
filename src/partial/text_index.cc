#include "partial/text_index.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/secret_hash.h"

namespace th {
namespace {

// About as many loads as a core can have under way, twice over.
constexpr std::size_t kBatchKeys = 64;
constexpr std::size_t kFewestSlots = 16;

std::uint32_t hash_of(std::string_view key) { return static_cast<std::uint32_t>(secret_token(key)); }

}  // namespace

// The slot that holds the key, or the free one where it belongs.
std::size_t TextIndex::probe(std::string_view key, std::uint32_t hash) const {
  for (std::size_t at = home(hash);; at = (at + 1) & (slots_.size() - 1)) {
    const Slot& slot = slots_[at];
    if (slot.ordinal == 0 || (slot.hash == hash && std::string_view(&bytes_[slot.begin], slot.size) == key)) return at;
  }
}

std::uint32_t TextIndex::insert(std::string_view key, std::uint32_t hash) {
  Slot& slot = slots_[probe(key, hash)];
  if (slot.ordinal == 0) {
    slot = {hash, size() + 1, static_cast<std::uint32_t>(bytes_.size()), static_cast<std::uint32_t>(key.size())};
    ends_.push_back(static_cast<std::uint32_t>(bytes_.append(key).size()));
  }
  return slot.ordinal - 1;
}

void TextIndex::make_room(std::size_t more_keys) const {
  const std::size_t least = 2 * (size() + more_keys);
  if (least <= slots_.size()) return;
  for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(std::bit_ceil(std::max(least, kFewestSlots))))) {
    if (slot.ordinal == 0) continue;
    std::size_t at = home(slot.hash);
    while (slots_[at].ordinal != 0) at = (at + 1) & (slots_.size() - 1);
    slots_[at] = slot;
  }
}

std::uint32_t TextIndex::insert(std::string_view key) {
  hash_appended();
  make_room(1);
  return insert(key, hash_of(key));
}

template <class Visit>
void TextIndex::each_of_batch(absl::FunctionRef<std::string_view(std::size_t)> key, std::size_t first,
                              std::size_t count, Visit visit) const {
  std::array<std::string_view, kBatchKeys> keys;
  std::array<std::uint32_t, kBatchKeys> hashes;
  for (std::size_t i = 0; i < count; ++i) {
    keys[i] = key(first + i);
    __builtin_prefetch(keys[i].data());
    __builtin_prefetch(keys[i].data() + keys[i].size());
  }
  for (std::size_t i = 0; i < count; ++i) {
    hashes[i] = hash_of(keys[i]);
    __builtin_prefetch(&slots_[home(hashes[i])]);
  }
  for (std::size_t i = 0; i < count; ++i) __builtin_prefetch(&bytes_[slots_[home(hashes[i])].begin]);
  for (std::size_t i = 0; i < count; ++i) visit(first + i, keys[i], hashes[i]);
}

void TextIndex::append(std::string_view keys, std::span<const std::uint32_t> ends) {
  const auto first = ends_.insert(ends_.end(), ends.begin(), ends.end());
  for (const auto before = static_cast<std::uint32_t>(bytes_.size()); std::uint32_t& end : std::span(first, ends_.end()))
    end += before;
  bytes_ += keys;
  unhashed_ += ends.size();
}

void TextIndex::hash_appended() const {
  if (unhashed_ == 0) return;
  make_room(0);
  for (std::size_t first = size() - std::exchange(unhashed_, 0); first < size(); first += kBatchKeys) {
    each_of_batch([this](std::size_t number) { return key(number); }, first, std::min(kBatchKeys, size() - first),
                  [this](std::uint32_t number, std::string_view text, std::uint32_t hash) {
                    slots_[probe(text, hash)] = {hash, number + 1, static_cast<std::uint32_t>(text.data() - bytes_.data()),
                                                 static_cast<std::uint32_t>(text.size())};
                  });
  }
}

void TextIndex::insert(absl::FunctionRef<std::string_view(std::size_t)> key, std::span<std::uint32_t> numbers) {
  hash_appended();
  for (std::size_t first = 0; first < numbers.size(); first += kBatchKeys) {
    const std::size_t count = std::min(kBatchKeys, numbers.size() - first);
    make_room(count);
    each_of_batch(key, first, count,
                  [&](std::size_t i, std::string_view text, std::uint32_t hash) { numbers[i] = insert(text, hash); });
  }
}

void TextIndex::find(absl::FunctionRef<std::string_view(std::size_t)> key, std::span<std::uint32_t> numbers) const {
  hash_appended();
  if (slots_.empty()) return void(std::ranges::fill(numbers, kAbsent));
  for (std::size_t first = 0; first < numbers.size(); first += kBatchKeys) {
    each_of_batch(key, first, std::min(kBatchKeys, numbers.size() - first),
                  [&](std::size_t i, std::string_view text, std::uint32_t hash) {
                    numbers[i] = slots_[probe(text, hash)].ordinal - 1;
                  });
  }
}

std::optional<std::uint32_t> TextIndex::find(std::string_view key) const {
  hash_appended();
  const std::uint32_t ordinal = slots_.empty() ? 0 : slots_[probe(key, hash_of(key))].ordinal;
  return ordinal == 0 ? std::nullopt : std::optional(ordinal - 1);
}

}  // namespace th
