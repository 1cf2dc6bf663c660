#pragma once

#include "partial/code_numbers.h"
#include "shard/tree/work.h"

namespace th::slices {

// Adds up all the keys of a top with one sum, for flat data. A Total takes three random accesses for a row, in 4 MB if
// there are 200,000 keys. Here a key's sum and count share one *cell* of 64 bits, and integers that lie close together
// need no table, so it is one access in 1.6 MB. One thread.
class WholeSum final : EmitSink {
 public:
  static bool suits(const Form& form);

  // Both outlive it.
  WholeSum(Work& work, const Form& form);

  // Once. No slice is abridged. False if the sums may be too large for the cells, and then this is of no more use.
  Result<bool> add_up(const Terms& terms);

  // An abridged slice, unless there are hardly more keys.
  Slice leaders(std::uint32_t count) const;
  Slice whole() const;
  // The same as a *dense* slice, if that is smaller. It has a sum and a count for each integer of a range, and no keys.
  Slice packed() const;
  static bool is_dense(const Slice& slice);
  // A dense slice in the usual form, which all other code needs.
  static Slice spelled(const Slice& dense);

 private:
  Result<> add(const Emitted& emitted) override;
  Result<> add(const Slice& slice);
  void tighten_bounds();
  Result<> count_against_cells(Int128 magnitude, Int128 entries);
  // Makes cells for these integers. False if they have to be numbered, as all keys then are.
  bool reach(Range keys);
  Result<> make_cells();
  Slice write(std::span<const std::uint32_t> cells, std::int64_t floor) const;

  Work& work_;
  const Form& form_;
  std::uint64_t most_spread_ = 0;
  std::optional<std::int64_t> first_key_;  // That of cell 0, until the keys are numbered.
  KeySet keys_;
  CodeNumbers codes_;
  std::vector<std::int64_t> cells_;
  TallyRows numbers_;  // Of the current batch.
  std::int64_t sign_ = 1;
  Int128 magnitude_ = 0;  // No key's sum is further from 0, nor its count from the next.
  Int128 entries_ = 0;
  bool is_spoilt_ = false;
  std::uint64_t rows_ = 0;
  MemoryAccount::Lease lease_;
};

}  // namespace th::slices
