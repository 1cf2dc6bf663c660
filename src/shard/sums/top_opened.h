#pragma once

#include "partial/key_set.h"
#include "rows/column/packed.h"
#include "sandbox/columns.h"
#include "shard/sums/top_cells.h"

namespace th::sums {

// Which buckets of a top are open, so that each of their keys gets its exact sums.
struct OpenBuckets {
  std::uint32_t bits = 0;
  std::vector<std::uint8_t> by_bucket;  // Empty if none is.

  bool has(std::int64_t id) const { return by_bucket[bucket_of(id, bits)] != 0; }
};

// The exact sums of the keys of one top's open buckets. Those of watched keys are of no use, but for the count of their
// entries. A `sign` is 1 or -1. One thread.
class OpenedKeys {
 public:
  // The top outlives it.
  explicit OpenedKeys(const TopLayout::Top& top) : top_(&top), keys_(top.list.keys().header.key_kind) {}

  Result<> add(const Emitted& emitted, int sign, const OpenBuckets& open);
  // Some rows of an extract.
  Result<> add(const abi::TallyView& entries, rows::Run rows, int sign, const OpenBuckets& open);
  // Says that the watched keys were left out, as an extract may do, so their entries are no longer counted.
  void lack_watched() { counts_watched_ = false; }
  // Whether it has every watched key with rows in an open bucket, even if all its sums are zero.
  bool counts_watched() const { return counts_watched_; }
  // Forgets the keys that have no rows, and those of other buckets.
  void retain(const OpenBuckets& open);

  const KeySet& keys() const { return keys_; }
  // These three are by the number of a key.
  std::int64_t sum(std::uint32_t number, std::uint32_t measure) const { return sums_[number * width() + measure]; }
  bool has_rows(std::uint32_t number) const { return sum(number, top_->measures) != 0; }
  std::span<const std::uint32_t> slots();

  Footprint footprint() const { return {keys_.size(), keys_.key_bytes() + std::span(sums_).size_bytes()}; }
  std::uint64_t size_bytes() const;

 private:
  std::size_t width() const { return top_->measures + 1; }
  // The pointer lasts until the next key is added.
  std::int64_t* sums_of(std::uint32_t number);
  template <class KeyAt, class ValueAt>
  Result<> add_integers(rows::Run entries, KeyAt key_at, ValueAt value_at, int sign, const OpenBuckets& open);

  const TopLayout::Top* top_;
  KeySet keys_;
  std::vector<std::int64_t> sums_;    // For each key, its measures and the count of its entries.
  std::vector<std::uint32_t> slots_;  // In the WatchList. It may end early.
  bool counts_watched_ = true;
};

}  // namespace th::sums
