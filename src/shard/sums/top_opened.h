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

// The exact sums of the keys of one top's open buckets. A `sign` is 1 or -1. One thread.
class OpenedKeys {
 public:
  // The top outlives it.
  explicit OpenedKeys(const TopLayout::Top& top) : top_(&top), keys_(top.list.keys().header.key_kind) {}

  Result<> add(const Emitted& emitted, int sign, const OpenBuckets& open);
  // Some rows of an extract.
  Result<> add(const abi::TallyView& entries, rows::Run rows, int sign, const OpenBuckets& open);
  // Says that the watched keys were left out, as an extract may do, so their entries are no longer counted.
  void lack_watched() { counts_watched_ = false; }
  // Comes once, after all of those. Gives the watched keys their sums in these cells, and takes in the others of them
  // that have a sum, at least this score and an open bucket. `open` may be null. It fails if two groups have one key.
  Result<> add_watched(std::span<const TopCells> groups, std::int64_t least, const OpenBuckets* open);
  // Whether it has every key with rows that add_watched() was to take, even if all its sums are zero.
  bool counts_watched() const { return counts_watched_; }
  std::size_t positive_keys() const;

  Footprint footprint() const { return {keys_.size(), keys_.key_bytes() + std::span(sums_).size_bytes()}; }
  // Writes the keys that have rows. Of those, `best` takes only the header's `keep`.
  enum class Which : std::uint8_t { all, best };
  void write(TallyWriter& out, const abi::TallyHeader& header, Which which) const;

 private:
  std::size_t width() const { return top_->measures + 1; }
  // The pointer lasts until the next key is added.
  std::int64_t* sums_of(std::uint32_t number);
  template <class KeyAt, class ValueAt>
  Result<> add_integers(rows::Run entries, KeyAt key_at, ValueAt value_at, int sign, const OpenBuckets& open);

  const TopLayout::Top* top_;
  KeySet keys_;
  std::vector<std::int64_t> sums_;  // For each key, its measures and the count of its entries.
  bool counts_watched_ = true;
};

}  // namespace th::sums
