#pragma once

#include <algorithm>
#include <array>
#include <bit>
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
    keys_.resize(std::max(keys_.size(), size_ + count + kBatch));
    values_.resize(keys_.size());
    std::int64_t* const keys = keys_.data() + size_;
    std::int64_t* const values = values_.data() + size_;
#pragma clang loop vectorize(assume_safety) interleave_count(4)
    for (std::size_t i = 0; i < count; ++i) {
      keys[i] = key(i);
      values[i] = value(i);
    }
    std::size_t row = 0;
    for (; row + kBatch <= count; row += kBatch) raise_bounds<kBatch>(keys + row, values + row);
    for (; row < count; ++row) raise_bounds<1>(keys + row, values + row);
    size_ += count;
  }

  // Drops rows whose key cannot sum to `bar`. A key keeps all its rows or none.
  [[gnu::noinline]] void drop_below(std::int64_t bar) {
    std::int64_t signs = -1;
#pragma clang loop vectorize(enable) interleave_count(8)
    for (const std::int64_t bound : bounds_) signs &= bound - bar;
    std::int64_t* const keys = keys_.data();
    std::int64_t* const values = values_.data();
    std::size_t kept = 0;
    for (std::size_t first = 0, size = signs < 0 ? 0 : size_; first < size; first += kBatch) {
      std::uint32_t reaching = reach(keys + first, bar);
      if (size - first < kBatch) reaching &= (1U << (size - first)) - 1;
      for (; reaching != 0; reaching &= reaching - 1, ++kept) {
        keys[kept] = keys[first + std::countr_zero(reaching)];
        values[kept] = values[first + std::countr_zero(reaching)];
      }
    }
    size_ = kept;
  }

  void clear() { size_ = 0; }

 private:
  static constexpr std::size_t kBatch = 32;
  static constexpr int kBucketBits = 10;
  static std::size_t bucket(std::int64_t key) {
    return static_cast<std::size_t>(static_cast<std::uint64_t>(key) * QuickHash::kOdd >> (64 - kBucketBits));
  }

  // These two are not inlined, so that each load has a constant offset from an argument, which costs no instruction.
  template <std::size_t Rows>
  [[gnu::noinline]] void raise_bounds(const std::int64_t* keys, const std::int64_t* values) {
#pragma clang loop unroll(full)
    for (std::size_t i = 0; i < Rows; ++i) bounds_[bucket(keys[i])] += std::max<std::int64_t>(values[i], 0);
  }

  // A bit for each of kBatch keys whose bucket reaches the bar.
  [[gnu::noinline]] std::uint32_t reach(const std::int64_t* keys, std::int64_t bar) const {
    std::uint32_t bits = 0;
#pragma clang loop unroll(full)
    for (std::size_t i = kBatch; i-- > 0;) bits = 2 * bits + (bounds_[bucket(keys[i])] >= bar ? 1 : 0);
    return bits;
  }

  std::vector<std::int64_t> keys_;
  std::vector<std::int64_t> values_;
  std::size_t size_ = 0;
  std::array<std::int64_t, std::size_t{1} << kBucketBits> bounds_;
};

}  // namespace tallyhost::detail
