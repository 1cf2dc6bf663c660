#pragma once

#include <vector>

#include "base/secret_hash.h"
#include "rows/column/column.h"
#include "rows/column/row_set.h"
#include "rows/column/shape.h"

namespace th::rows {

// A block's rows in key order: grouped by the token of the partition key, and within a key as they are stored. With
// keys 7, 3, 7, 3, 9 the order is rows 0, 2, 1, 3, 4, and find(3) is places 2 up to 4.
class KeyIndex {
 public:
  KeyIndex() = default;  // Not to be searched.
  explicit KeyIndex(const CodedTokens& keys);

  Run find(std::int64_t token) const { return slots_[probe(token)].places; }
  // A search often goes a slot or two past its home.
  void prefetch(std::int64_t token) const { rows::prefetch(&slots_[home_of(token)], 3 * sizeof(Slot)); }
  // The row at each place.
  std::span<const std::uint32_t> rows() const { return rows_; }
  // Clears the bits of the places whose rows are dead.
  void clear_dead(const RowSet& dead, Run places, std::uint64_t* mask) const;
  std::size_t size_bytes() const { return slots_.size() * sizeof(Slot) + rows_.size() * sizeof rows_[0]; }

 private:
  struct Slot {
    std::int64_t token = 0;
    Run places;  // Empty in a free slot.
  };

  std::size_t home_of(std::int64_t token) const {
    return ((mix_key(secret_seed(), token) >> 32) * slots_.size()) >> 32;
  }
  std::size_t probe(std::int64_t token) const {
    std::size_t at = home_of(token);
    while (slots_[at].token != token && slots_[at].places.end != 0) at = at + 1 == slots_.size() ? 0 : at + 1;
    return at;
  }

  std::vector<Slot> slots_;
  std::vector<std::uint32_t> rows_;
};

}  // namespace th::rows
