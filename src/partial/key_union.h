#pragma once

#include "partial/key_set.h"

namespace th {

// The distinct keys of a few large tallies of one kind, numbered in order of first appearance. Unlike a KeySet it knows
// its size beforehand and leaves strings where they are, so its table stays in the CPU's cache.
class KeyUnion {
 public:
  static constexpr std::uint32_t kAbsent = UINT32_MAX;
  static constexpr std::uint64_t kBytesPerRow = 28;  // About what it takes for each row of its tallies.

  // There is at least one, and they outlive it.
  explicit KeyUnion(std::span<const abi::TallyView> tallies);

  std::size_t size() const { return integers_.size() + texts_.size(); }
  // For each key, its row in one of the tallies.
  TallyRows rows_in(std::size_t tally) const;
  // At most.
  std::uint64_t written_bytes() const {
    return integers_.size() * sizeof(std::int64_t) + texts_.size() * sizeof(std::int32_t) + text_bytes_;
  }
  // Starts a tally with the keys.
  void write(TallyWriter& out, const abi::TallyHeader& header, std::size_t columns) const;

 private:
  void number_texts(std::span<const abi::TallyView> tallies);

  KeySet integers_{abi::KeyKind::integer};
  std::vector<std::string_view> texts_;
  std::uint64_t text_bytes_ = 0;
  std::vector<TallyRows> numbers_;  // By tally, and then by row.
};

}  // namespace th
