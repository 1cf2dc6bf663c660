#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/secret_hash.h"
#include "rows/column/shape.h"

namespace th::rows {

// Numbers distinct keys from 0, in order of first appearance. Key is std::int64_t or std::string_view.
template <class Key>
class Numbering {
 public:
  // Whether a key is new is as good as random, so for integers no branch depends on it.
  std::uint32_t number_of(Key key) {
    if (count_ == keys_.size()) grow();
    Slot& slot = find(key);
    const bool fresh = slot.ordinal == 0;
    keys_[count_] = key;
    count_ += static_cast<std::uint32_t>(fresh);
    slot = {key, slot.ordinal | (count_ * static_cast<std::uint32_t>(fresh))};
    return slot.ordinal - 1;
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
    std::uint64_t hash = 0;
    if constexpr (std::is_integral_v<Key>) {
      hash = mix_key(secret_seed(), key);
    } else {
      hash = static_cast<std::uint64_t>(secret_token(key));
    }
    for (;; ++hash) {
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

}  // namespace th::rows
