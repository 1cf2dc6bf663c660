#pragma once

#include <span>
#include <vector>

#include "rows/hash_index.h"
#include "rows/shape.h"

namespace th::rows {

// Numbers distinct keys from 0, in order of first appearance. Key is std::int64_t or std::string_view.
template <class Key>
class Numbering {
 public:
  std::uint32_t number_of(Key key) {
    if (keys_.size() == capacity_) grow();
    const auto next = static_cast<std::uint32_t>(keys_.size());
    const std::uint32_t number =
        index_.find_or_add(hash(key), next, [&](std::uint32_t at) { return keys_[at] == key; });
    if (number == next) keys_.push_back(key);
    return number;
  }

  const std::vector<Key>& keys() const { return keys_; }

  // Forgets the keys, and makes room for about this many.
  void clear(std::uint32_t expected) {
    keys_.clear();
    capacity_ = std::bit_ceil(expected);
    index_.reset(capacity_);
  }

 private:
  static std::uint64_t hash(Key key) {
    if constexpr (std::is_integral_v<Key>) {
      return mix_key(0, key);
    } else {
      return static_cast<std::uint64_t>(token_of(key));
    }
  }

  void grow() {
    capacity_ = std::max(64U, capacity_ * 4);
    index_.reset(capacity_);
    for (std::uint32_t number = 0; number < keys_.size(); ++number) index_.add(hash(keys_[number]), number);
  }

  std::vector<Key> keys_;
  std::uint32_t capacity_ = 0;
  HashIndex index_;
};

}  // namespace th::rows
