#pragma once

#include "shard/tree/stage_runner.h"

namespace th::slices {

// Adds up what a family's function makes of some rows, which may come a few at a time. One thread.
class RowSum {
 public:
  // All outlive it. With `rosters`, large tops are abridged. About `matching_rows` are to pass the filters.
  RowSum(StageRunner& runner, const Sizes& sizes, const Rosters* rosters, double matching_rows);

  Result<> read(std::span<const Reading> readings);
  // Once, with these slices of other rows. Either they or a read() must have given it something.
  Result<Slice> finish(std::span<const std::shared_ptr<const Slice>> slices = {});

 private:
  Result<> take(Slice step);
  Result<Slice> add_up(std::span<const std::shared_ptr<const Slice>> slices) const;

  StageRunner& runner_;
  const Sizes& sizes_;
  const Rosters* rosters_;
  bool lists_;
  std::optional<TakenRows> taken_;
  absl::InlinedVector<Slice, 4> steps_;
  double unfolded_keys_ = 0;
};

}  // namespace th::slices
