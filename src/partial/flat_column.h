#pragma once

#include <span>
#include <vector>

#include "partial/tallies.h"

namespace th {

// A loop over cells that lie anywhere fetches each this many turns ahead. Most are of busy keys and cached, so with
// fewer there are hardly any misses under way: 32 gained half as much.
inline constexpr std::size_t kFetchedAhead = 128;

// One exact sum, minimum or maximum for each of some numbered cells, in a plain array of 64-bit integers. A sum that
// passes 64 bits carries into a second array, which exists only from then on. One thread.
class FlatColumn {
 public:
  static constexpr std::uint32_t kNoCell = UINT32_MAX;
  static constexpr std::size_t kMostGroups = 64;

  // The cells of values that have few distinct ones: value i goes to cells[of[i] - base]. A group without a value may
  // have kNoCell.
  struct Groups {
    std::span<const std::int64_t> of;
    std::int64_t base = 0;
    std::span<const std::uint32_t> cells;
  };

  explicit FlatColumn(abi::Merge merge) : merge_(merge) {}

  abi::Merge merge() const { return merge_; }
  // New cells have no value yet.
  void grow_to(std::size_t cells);
  void clear_values();

  // Each merges values into cells that exist.
  void add(std::span<const std::uint32_t> cells, std::span<const std::int64_t> values);
  void add(std::uint32_t cell, std::span<const std::int64_t> values);
  void add(const Groups& groups, std::span<const std::int64_t> values);

  // These take values as a partial has them. The second is false if one is a minimum or maximum that its cell holds.
  void add_stored(std::span<const std::uint32_t> cells, const abi::Ints& values);
  bool subtract_stored(std::span<const std::uint32_t> cells, const abi::Ints& values);

  // By cell. They are the sums themselves unless some has passed 64 bits.
  std::span<const std::int64_t> lows() const { return lows_; }
  bool has_carries() const { return !carries_.empty(); }

  // As a partial has it.
  abi::Wide operator[](std::size_t cell) const {
    if (merge_ == abi::Merge::sum) return {lows_[cell], cell < carries_.size() ? carries_[cell] : 0};
    return has_value_[cell] == Flag::yes ? abi::Wide{lows_[cell]}
           : merge_ == abi::Merge::min   ? abi::kNoMinimum
                                         : abi::kNoMaximum;
  }
  // With these cells alone, numbered anew.
  FlatColumn subset(std::span<const std::uint32_t> cells) const;

 private:
  // Unlike a byte, a store of this cannot change any other variable for all that the compiler knows.
  enum class Flag : std::uint8_t { no, yes };

  template <class CellOf>
  void add_each(CellOf cell_of, std::span<const std::int64_t> values);
  template <class Beats>
  void add_records(const Groups& groups, std::span<const std::int64_t> values);
  template <int kSign>
  void add_sums(std::span<const std::uint32_t> cells, const abi::Ints& values);
  void add_wide(std::size_t cell, Int128 value);
  void carry(std::size_t cell, std::int64_t value);

  abi::Merge merge_;
  std::vector<std::int64_t> lows_;
  std::vector<std::int64_t> carries_;  // Of sums, in units of 2^64. It may end early.
  std::vector<Flag> has_value_;        // Of minimums and maximums, for which every integer is a possible value.
};

}  // namespace th
