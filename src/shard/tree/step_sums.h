#pragma once

#include "shard/tree/flat_sum.h"
#include "shard/tree/sheet.h"

namespace th::slices {

// A family's FlatSum of the rows of a sheet up to the end of each *step*, so that any run of steps takes one
// subtraction. A step ends where the sheet's axis changes, if it does. Immutable.
class StepSums final : public Keepable {
 public:
  // `read` gives the function a run of the sheet's rows.
  static Result<std::unique_ptr<const StepSums>> make(const Roster& roster, const Sheet& sheet, std::uint32_t step_rows,
                                                      absl::FunctionRef<Result<>(rows::Run, FlatSum&)> read);

  bool is_of(const Roster& roster, const Sheet& sheet) const {
    return roster_ == roster.serial() && sheet_ == sheet.serial();
  }
  // Adds steps that make up about this run, and returns their rows, which are none if no step is near. They lie within
  // the run if the sum has extremes, since those cannot be subtracted from.
  Result<rows::Run> add(rows::Run run, FlatSum& sum) const;
  std::uint64_t size_bytes() const override;

 private:
  void keep_sums(std::span<const std::uint64_t> sums);
  void add_sums(std::size_t bound, std::uint64_t sign, std::span<std::uint64_t> sums) const;
  void add_extremes(std::size_t first, std::size_t end, std::span<std::int64_t> extremes) const;

  std::uint64_t roster_ = 0;
  std::uint64_t sheet_ = 0;
  double magnitude_ = 0;
  std::vector<std::uint32_t> bounds_{0};  // Step i has the rows from bound i to the next.
  // The sums up to each bound but the first. The second goes on from where one passes 32 bits.
  std::vector<std::int32_t> narrow_;
  std::vector<std::int64_t> wide_;
  // By step: its own extremes, those of all steps up to it, and those of all from it on.
  std::vector<std::int64_t> own_;
  std::vector<std::int64_t> up_to_;
  std::vector<std::int64_t> from_;
};

}  // namespace th::slices
