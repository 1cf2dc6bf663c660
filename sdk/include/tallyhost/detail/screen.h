#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "tallyhost/detail/key_index.h"

namespace tallyhost::detail {

// Holds the rows of one partition, and bounds each key's sum by the sum of the positive values in its hash bucket. That
// takes no comparing of keys, and most partitions turn out to hold no key that could reach the bar.
class Screen {
 public:
  static constexpr std::size_t kMostRows = 16384;

  std::size_t size() const { return size_; }
  const std::int64_t* keys() const { return keys_.data(); }
  const std::int64_t* values() const { return values_.data(); }

  // The caller makes sure that the rows fit, and that no sum overflows.
  template <class Key, class Value>
  [[gnu::noinline]] void hold(std::size_t count, Key key, Value value) {
    if (size_ == 0) bounds_.fill(0);
    keys_.resize(std::max(keys_.size(), size_ + count));
    values_.resize(keys_.size());
    std::int64_t* const keys = keys_.data() + size_;
    std::int64_t* const values = values_.data() + size_;
#pragma clang loop vectorize(assume_safety) interleave_count(4)
    for (std::size_t i = 0; i < count; ++i) {
      keys[i] = key(i);
      values[i] = value(i);
    }
    std::int64_t* const bounds = bounds_.data();
#pragma clang loop unroll_count(4)
    for (std::size_t i = 0; i < count; ++i) bounds[bucket(keys[i])] += std::max<std::int64_t>(values[i], 0);
    size_ += count;
  }

  // Drops rows whose key cannot sum to `bar`. A key keeps all its rows or none.
  [[gnu::noinline]] void drop_below(std::int64_t bar) {
    std::int64_t signs = -1;
#pragma clang loop interleave_count(8)
    for (const std::int64_t bound : bounds_) signs &= bound - bar;
    std::int64_t* const keys = keys_.data();
    std::int64_t* const values = values_.data();
    std::size_t kept = 0;
    for (std::size_t i = 0, size = signs < 0 ? 0 : size_; i < size; ++i) {
      const std::int64_t key = keys[i];
      keys[kept] = key;
      values[kept] = values[i];
      kept += bounds_[bucket(key)] >= bar ? 1 : 0;
    }
    size_ = kept;
  }

  void clear() { size_ = 0; }

 private:
  static constexpr int kBucketBits = 10;
  static std::size_t bucket(std::int64_t key) {
    return static_cast<std::size_t>(static_cast<std::uint64_t>(key) * QuickHash::kOdd >> (64 - kBucketBits));
  }

  std::vector<std::int64_t> keys_;
  std::vector<std::int64_t> values_;
  std::size_t size_ = 0;
  std::array<std::int64_t, std::size_t{1} << kBucketBits> bounds_;
};

}  // namespace tallyhost::detail
