#pragma once

#include "shard/tree/slice.h"
#include "shard/tree/spill.h"

namespace th::slices {

// Chooses the keys of many slices of one top that are worth adding up, and bounds the others. Most keys are in one
// slice alone, and to enter them all in a table would take most of a window's time.
//
// What a slice lists for a key can add at most its *gain* to the sum of all floors: its upper bound less that slice's
// floor. The gains add up in buckets by hash, and the keys of the fullest are chosen. One thread.
class Shortlist {
 public:
  static bool takes(const Slice& slice) { return slice.floor(0) < kMostBar; }

  // For slices of about this size together.
  explicit Shortlist(std::size_t size_bytes);

  // First for each slice. Its first column is at most 8 bytes wide.
  void weigh(const abi::TallyView& tally, std::int64_t floor);
  // The same for keys of the sum that they are added to.
  void weigh(const KeySet& keys, std::uint32_t key, std::int64_t gain) {
    weigh({hash_of(keys, key), hash_of(keys, key), gain});
  }
  void weigh(Spill::Leader leader);
  // Then once. It chooses about `count` buckets, and returns the most that a key of the others gains.
  std::int64_t choose(std::uint32_t count);
  bool is_chosen(const KeySet& keys, std::uint32_t key) const { return gains_[hash_of(keys, key) >> shift()] > bar_; }
  // Then for each slice, in the same order: its rows with chosen keys. They last until the next call.
  std::span<const std::uint32_t> pick(std::size_t rows);

 private:
  static constexpr std::int64_t kMostBar = std::int64_t{1} << 48;
  // A bucket with this much is chosen in any case.
  static constexpr std::int64_t kFull = 4 * kMostBar;

  int shift() const { return std::countl_zero(gains_.size()) + 1; }
  static std::uint64_t hash_of(const KeySet& keys, std::uint32_t key);

  std::vector<std::int64_t> gains_;     // By bucket.
  std::vector<std::uint16_t> buckets_;  // For each row of each slice.
  std::size_t passed_ = 0;              // Of those, by pick().
  std::int64_t bar_ = 0;
  TallyRows picked_;
};

}  // namespace th::slices
