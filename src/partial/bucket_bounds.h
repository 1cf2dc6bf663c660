#pragma once

#include "partial/tallies.h"

namespace th {

// Upper bounds for the scores of the keys that an abridged tally leaves out, by a hash of the key. A bucket holds the
// sum of its keys' positive scores, or their maximum if the scores are no sums. So the bounds of two sets of rows add
// up to those of both, and do not loosen with the number of merges. The hash is fixed: keys that are chosen to collide
// only raise the ceiling.
class BucketBounds {
 public:
  // Adds up bounds and keys, exactly. One thread.
  class Sum {
   public:
    // `buckets` is a power of two. `merge` is that of the score.
    Sum(std::uint32_t buckets, abi::Merge merge) : cells_(buckets), merge_(merge) {}

    // False if it has another number of buckets.
    bool add(const BucketBounds& bounds);
    void add(const abi::TallyView& tally, std::span<const std::uint32_t> rows);
    // One for each bucket, and none above `most`. The score is a sum.
    void add_sums(std::span<const std::uint64_t> sums, Int128 most);
    std::size_t buckets() const { return cells_.size(); }
    // Nothing if a bound needs more than 63 bits.
    std::optional<BucketBounds> finish() const;

   private:
    std::vector<std::uint64_t> cells_;
    abi::Merge merge_;
    Int128 most_ = 0;  // No cell is above this. While it fits, none has wrapped around.
  };

  static constexpr int kHashShift = 32;
  static std::size_t bucket_of(std::uint64_t hash, std::size_t buckets) { return (hash >> kHashShift) & (buckets - 1); }

  // The integer that stands for a key of bytes, in choosing its bucket and its seat. Two keys may share one.
  static std::int64_t token_of(std::string_view key);

  // No key that is left out has a higher score. At least zero.
  Int128 ceiling() const { return Int128{highest_} << unit_bits_; }
  std::uint64_t size_bytes() const { return units_.size() * sizeof units_[0]; }

 private:
  std::vector<std::uint16_t> units_;  // Of 2^unit_bits_, rounded up: a host keeps many thousands of these lists.
  std::uint16_t highest_ = 0;
  int unit_bits_ = 0;
};

}  // namespace th
