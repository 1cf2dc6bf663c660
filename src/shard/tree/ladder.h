#pragma once

#include <absl/functional/function_ref.h>

#include "rows/column/packed.h"
#include "shard/tree/keepable.h"
#include "shard/tree/total.h"

namespace th::slices {

// The prefix sums of one family over the *steps* of one block, so that any run of steps has a slice for the price of a
// subtraction. A window that is cut there then takes one slice in place of several leaves, and a quarter of the rows.
//
// It has the keys of the block's own slice. The floor of a top is the most that any other key gains in the block, its
// losses left aside, and so it holds for every run. Immutable.
class Ladder final : public Keepable {
 public:
  // Gives the function a run of the block's rows, and returns how many of them passed the filters.
  using Read = absl::FunctionRef<Result<std::uint64_t>(rows::Run, EmitSink&)>;

  // Whether all its tallies are dense, and those with keys have only sums.
  static bool suits(const Form& form);
  // Null if the block's slice is too large or its sums are too wide. That slice is of the rows that `read` gives.
  static Result<std::unique_ptr<const Ladder>> make(const Form& form, const abi::Budget& budget, const Slice& of_block,
                                                    std::uint32_t block_rows, std::uint32_t step_rows, Read read);

  // The run of whole steps whose ends are nearest to those of this one, or the longest within it. Either may be empty.
  rows::Run steps_near(rows::Run run) const;
  rows::Run steps_within(rows::Run run) const;
  // Of a run of whole steps. It may list keys without entries, even if it is whole.
  Slice slice_of(rows::Run steps, const Form& form) const;

  std::uint64_t size_bytes() const override;

 private:
  class Maker;

  // For each end of a step, from row 0 on, a sum for each key.
  struct Sums {
    rows::Packed values;
    rows::Buffer storage;
  };

  std::uint32_t block_rows_ = 0;
  std::uint32_t step_rows_ = 1;
  Slice keys_;                         // Its tallies have no columns.
  absl::InlinedVector<Sums, 3> sums_;  // By column of the tallies that have keys.
  std::vector<abi::Wide> scalars_;     // For each step, its own value of each other column.
  std::vector<std::uint32_t> passed_;  // Rows, up to each end of a step.
};

}  // namespace th::slices
