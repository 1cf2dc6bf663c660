#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "base/secret_hash.h"
#include "rows/column/shape.h"

namespace th::rows {

// Numbers distinct keys from 0, in order of first appearance. Key is std::int64_t or std::string_view.
template <class Key>
class Numbering {
 public:
  // Whether a key is new is as good as random, so no branch depends on it.
  std::uint32_t number_of(Key key) {
    if (count_ == keys_.size()) grow();
    Slot& slot = find(key);
    const bool fresh = slot.ordinal == 0;
    keys_[count_] = key;
    count_ += static_cast<std::uint32_t>(fresh);
    slot = {key, slot.ordinal | (count_ * static_cast<std::uint32_t>(fresh))};
    return slot.ordinal - 1;
  }

  // Sets numbers[i] to the number of key_at(i).
  template <class KeyAt>
  void number_all(KeyAt key_at, std::span<std::uint32_t> numbers) {
    for (std::size_t i = 0; i < numbers.size(); ++i) numbers[i] = number_of(key_at(i));
  }

  std::span<const Key> keys() const { return {keys_.data(), count_}; }

  // Forgets the keys, and makes room for about this many.
  void clear(std::uint32_t expected) {
    count_ = 0;
    reserve(expected);
  }

 private:
  struct Slot {
    Key key{};
    std::uint32_t ordinal = 0;  // The number plus one; 0 in a free slot.
  };

  Slot& find(Key key) {
    for (std::uint64_t hash = mix_key(secret_seed(), key);; ++hash) {
      Slot& slot = slots_[hash & mask_];
      if (std::min(slot.ordinal, static_cast<std::uint32_t>(slot.key != key)) == 0) return slot;
    }
  }

  void reserve(std::uint32_t keys) {
    keys_.resize(std::bit_ceil(keys));
    slots_.assign(keys_.size() * 2, {});
    mask_ = slots_.size() - 1;
  }

  void grow() {
    reserve(std::max(64U, count_ * 4));
    for (std::uint32_t number = 0; number < count_; ++number) find(keys_[number]) = {keys_[number], number + 1};
  }

  std::vector<Key> keys_;
  std::uint32_t count_ = 0;
  std::vector<Slot> slots_;
  std::size_t mask_ = 0;
};

template <>
class Numbering<std::string_view> {
 public:
  // About as many loads as a core can have under way, twice over.
  static constexpr std::size_t kBatchKeys = 64;

  std::uint32_t number_of(std::string_view key) {
    make_room(1);
    return number_of(key, hash_of(key));
  }

  // It works in batches, so that the misses of the CPU's cache overlap: for the strings, their slots and their equals.
  template <class KeyAt>
  void number_all(KeyAt key_at, std::span<std::uint32_t> numbers) {
    std::array<std::string_view, kBatchKeys> keys;
    std::array<std::uint32_t, kBatchKeys> hashes;
    for (std::size_t first = 0; first < numbers.size(); first += kBatchKeys) {
      const std::size_t count = std::min(kBatchKeys, numbers.size() - first);
      make_room(count);
      for (std::size_t i = 0; i < count; ++i) __builtin_prefetch((keys[i] = key_at(first + i)).data());
      for (std::size_t i = 0; i < count; ++i) __builtin_prefetch(&slot_at(hashes[i] = hash_of(keys[i])));
      for (std::size_t i = 0; i < count; ++i) __builtin_prefetch(keys_[slot_at(hashes[i]).ordinal].data());
      for (std::size_t i = 0; i < count; ++i) numbers[first + i] = number_of(keys[i], hashes[i]);
    }
  }

  std::span<const std::string_view> keys() const { return std::span(keys_).subspan(keys_.empty() ? 0 : 1); }

  void clear(std::uint32_t expected) {
    keys_.clear();
    slots_.clear();
    make_room(expected);
  }

 private:
  struct Slot {
    std::uint32_t hash;
    std::uint32_t ordinal;  // The number plus one; 0 in a free slot.
  };

  static std::uint32_t hash_of(std::string_view key) { return static_cast<std::uint32_t>(secret_token(key)); }
  Slot& slot_at(std::size_t place) { return slots_[place & (slots_.size() - 1)]; }

  std::uint32_t number_of(std::string_view key, std::uint32_t hash) {
    for (std::size_t place = hash;; ++place) {
      Slot& slot = slot_at(place);
      if (slot.ordinal == 0) {
        slot = {hash, static_cast<std::uint32_t>(keys_.size())};
        keys_.push_back(key);
      } else if (slot.hash != hash || keys_[slot.ordinal] != key) {
        continue;
      }
      return slot.ordinal - 1;
    }
  }

  void make_room(std::size_t more) {
    if (keys_.empty()) keys_.emplace_back();
    const std::size_t least = 2 * (keys_.size() + more);
    if (least <= slots_.size()) return;
    const std::vector<Slot> old = slots_;
    slots_.clear();
    slots_.resize(std::bit_ceil(least));
    keys_.reserve(slots_.size() / 2);
    for (const Slot& slot : old) {
      std::size_t place = slot.hash;
      while (slot.ordinal != 0 && slot_at(place).ordinal != 0) ++place;
      if (slot.ordinal != 0) slot_at(place) = slot;
    }
  }

  std::vector<std::string_view> keys_;  // By ordinal.
  std::vector<Slot> slots_;
};

}  // namespace th::rows
