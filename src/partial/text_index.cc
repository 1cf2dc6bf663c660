#include "partial/text_index.h"

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/secret_hash.h"
#include "partial/copy_text.h"

namespace th {
namespace {

// Enough that a load from memory has ended before the next step comes to its key.
constexpr std::size_t kBatchKeys = 128;
constexpr std::size_t kFewestSlots = 16;
// The first keys of an index are mostly those of a tally, and so distinct.
constexpr std::size_t kMostKeysForeseen = 4096;
// One vector has this many slots. All but one key in fifty lie that near their first.
constexpr std::uint32_t kNearSlots = 4;

std::uint32_t hash_of(std::string_view key) { return static_cast<std::uint32_t>(secret_token(key)); }

template <class Word>
bool have_same_ends(const char* a, const char* b, std::size_t size) {
  const auto differences = [=](std::size_t at) {
    std::array<Word, 2> words;
    std::memcpy(&words[0], a + at, sizeof(Word));
    std::memcpy(&words[1], b + at, sizeof(Word));
    return words[0] ^ words[1];
  };
  return (differences(0) | differences(size - sizeof(Word))) == 0;
}

// Most ids have 8 to 32 bytes, and a call would take longer than comparing those.
bool are_same(std::string_view a, std::string_view b) {
  if (a.size() != b.size() || a.size() < 8 || a.size() > 32) return a == b;
  return a.size() < 16 ? have_same_ends<std::uint64_t>(a.data(), b.data(), a.size())
                       : have_same_ends<__uint128_t>(a.data(), b.data(), a.size());
}

void prefetch(std::string_view text) {
  __builtin_prefetch(text.data());
  __builtin_prefetch(text.data() + text.size());
}

}  // namespace

struct TextIndex::Batch {
  void read(absl::FunctionRef<std::string_view(std::size_t)> key, std::size_t first, std::size_t count) {
    for (std::size_t i = 0; i < count; ++i) prefetch(keys[i] = key(first + i));
  }

  std::array<std::string_view, kBatchKeys> keys;
  std::array<std::uint32_t, kBatchKeys> hashes;
  std::array<std::uint8_t, kBatchKeys> places;
  std::span<const std::uint8_t> missed;
};

// The slot that holds the key, or the free one where it belongs.
[[gnu::always_inline]] inline std::uint32_t& TextIndex::slot_for(std::string_view text, std::uint32_t hash) const {
  for (std::uint32_t at = hash;; ++at) {
    std::uint32_t& slot = slots_[at & mask()];
    if (slot == 0 || ((slot ^ hash) <= mask() && key((slot & mask()) - 1) == text)) return slot;
  }
}

// Numbers nearly all the keys that are here, and lists the others as missed. Each step is taken for all keys, so that
// their misses of the cache overlap, and none branches on whether a key is new.
void TextIndex::look_up(Batch& batch, std::span<std::uint32_t> numbers) const {
  const std::uint32_t* const slots = slots_.data();
  const std::uint32_t* const ends = ends_.data();
  const std::uint32_t low = mask();
  for (std::size_t i = 0; i < numbers.size(); ++i)
    __builtin_prefetch(slots + ((batch.hashes[i] = hash_of(batch.keys[i])) & low));
  std::size_t count = 0;
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    const std::uint32_t hash = batch.hashes[i];
    const std::uint32_t* const near = slots + std::min(hash & low, low + 1 - kNearSlots);
    const __m128i differences =
        _mm_loadu_si128(reinterpret_cast<const __m128i*>(near)) ^ _mm_set1_epi32(std::bit_cast<int>(hash));
    const __m128i same = _mm_cmpeq_epi32(differences & _mm_set1_epi32(std::bit_cast<int>(~low)), _mm_setzero_si128());
    const unsigned matches = _mm_movemask_ps(_mm_castsi128_ps(same));
    const std::uint32_t ordinal =
        near[std::countr_zero(matches | 1U << (kNearSlots - 1))] & low & -std::uint32_t{matches != 0};
    __builtin_prefetch(ends + ordinal - (ordinal != 0 ? 1 : 0));
    numbers[i] = ordinal - 1;
    batch.places[count] = i;
    count += ordinal != 0 ? 1 : 0;
  }
  const auto likely = std::span(batch.places).first(count);
  for (const std::size_t i : likely) prefetch(key(numbers[i]));
  for (const std::size_t i : likely) {
    if (!are_same(key(numbers[i]), batch.keys[i])) numbers[i] = kAbsent;
  }
  count = 0;
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    batch.places[count] = i;
    count += numbers[i] == kAbsent ? 1 : 0;
  }
  batch.missed = std::span(batch.places).first(count);
}

std::uint32_t TextIndex::insert(std::string_view key, std::uint32_t hash) {
  std::uint32_t& slot = slot_for(key, hash);
  if (slot == 0) {
    hashes_.push_back(hash);
    ends_.push_back(static_cast<std::uint32_t>(bytes_.append(key).size()));
    slot = (hash & ~mask()) | size();
  }
  return (slot & mask()) - 1;
}

void TextIndex::make_room(std::size_t more_keys) const {
  constexpr std::size_t kFetchedAhead = 16;
  std::size_t placed = hashes_.size();
  while (hashes_.size() < size()) hashes_.push_back(hash_of(key(hashes_.size())));
  if (const std::size_t least = std::max(2 * (size() + more_keys), kFewestSlots); least > slots_.size()) {
    slots_ = std::vector<std::uint32_t>(std::bit_ceil(least));
    hashes_.reserve(slots_.size() / 2);
    placed = 0;
  }
  for (const std::uint32_t low = mask(); placed < size(); ++placed) {
    __builtin_prefetch(&slots_[hashes_[std::min(placed + kFetchedAhead, hashes_.size() - 1)] & low]);
    std::uint32_t at = hashes_[placed];
    while (slots_[at & low] != 0) ++at;
    slots_[at & low] = (hashes_[placed] & ~low) | (placed + 1);
  }
}

std::uint32_t TextIndex::insert(std::string_view key) {
  make_room(1);
  return insert(key, hash_of(key));
}

void TextIndex::append(std::string_view keys, std::span<const std::uint32_t> ends) {
  const auto before = static_cast<std::uint32_t>(bytes_.size());
  const auto first = ends_.insert(ends_.end(), ends.begin(), ends.end());
  for (std::uint32_t& end : std::span(first, ends_.end())) end += before;
  bytes_ += keys;
}

void TextIndex::insert(absl::FunctionRef<std::string_view(std::size_t)> key, std::span<std::uint32_t> numbers) {
  // A batch takes as long to set up as this many keys do.
  constexpr std::size_t kFewKeys = 8;
  if (numbers.size() <= kFewKeys) {
    for (std::size_t i = 0; i < numbers.size(); ++i) numbers[i] = insert(key(i));
    return;
  }
  if (size() == 0) make_room(std::min(numbers.size(), kMostKeysForeseen));
  Batch batch;
  for (std::size_t first = 0; first < numbers.size(); first += kBatchKeys) {
    const auto some = numbers.subspan(first, std::min(kBatchKeys, numbers.size() - first));
    make_room(some.size());
    batch.read(key, first, some.size());
    look_up(batch, some);
    std::size_t end = bytes_.size();
    std::size_t most_bytes = end;
    for (const std::size_t i : batch.missed) most_bytes += batch.keys[i].size();
    std::uint32_t count = size();
    bytes_.resize(most_bytes);
    for (auto* each : {&hashes_, &ends_}) each->resize(count + batch.missed.size());
    for (const std::size_t i : batch.missed) {
      std::uint32_t& slot = slot_for(batch.keys[i], batch.hashes[i]);
      if (slot == 0) {
        end = copy_text(batch.keys[i], &bytes_[end]) - bytes_.data();
        hashes_[count] = batch.hashes[i];
        ends_[count] = static_cast<std::uint32_t>(end);
        slot = (batch.hashes[i] & ~mask()) | ++count;
      }
      some[i] = (slot & mask()) - 1;
    }
    bytes_.resize(end);
    for (auto* each : {&hashes_, &ends_}) each->resize(count);
  }
}

void TextIndex::find(absl::FunctionRef<std::string_view(std::size_t)> key, std::span<std::uint32_t> numbers) const {
  if (size() == 0) return void(std::ranges::fill(numbers, kAbsent));
  make_room(0);
  Batch batch;
  for (std::size_t first = 0; first < numbers.size(); first += kBatchKeys) {
    const auto some = numbers.subspan(first, std::min(kBatchKeys, numbers.size() - first));
    batch.read(key, first, some.size());
    look_up(batch, some);
    for (const std::size_t i : batch.missed) some[i] = (slot_for(batch.keys[i], batch.hashes[i]) & mask()) - 1;
  }
}

std::optional<std::uint32_t> TextIndex::find(std::string_view key) const {
  if (size() == 0) return std::nullopt;
  make_room(0);
  const std::uint32_t ordinal = slot_for(key, hash_of(key)) & mask();
  return ordinal == 0 ? std::nullopt : std::optional(ordinal - 1);
}

}  // namespace th
