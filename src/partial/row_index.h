#pragma once

#include "partial/tallies.h"

namespace th {

// Finds the rows of one encoded tally by their keys. It leaves those where they are, and so takes six bytes for each.
// Immutable.
class RowIndex {
 public:
  static constexpr std::uint64_t kBytesPerKey = 6;

  // The tally outlives it.
  explicit RowIndex(const abi::TallyView& tally);

  // The rows that have a key of `keys`, which are of the same kind. In no order.
  TallyRows find(const abi::TallyView& keys) const;

 private:
  template <class Visit>
  void each_home(const abi::TallyView& keys, Visit visit) const;
  std::size_t next(std::size_t slot) const { return slot + 1 == slots_.size() ? 0 : slot + 1; }

  const abi::TallyView& tally_;
  const std::uint32_t mask_;  // These bits of a slot are its row plus one, and the others are from the key's hash.
  std::vector<std::uint32_t> slots_;
};

}  // namespace th
