#pragma once

#include "rows/table_scan.h"
#include "sandbox/program.h"
#include "shard/slices/family.h"
#include "shard/slices/slice_store.h"

namespace th::slices {

// Runs a family's function over ranges of some tables, all as the rows of one partition. One thread.
class StageRunner final : RowSource {
 public:
  // All outlive it. The budget stands in place of the job's.
  StageRunner(const Loop& loop, const Program& program, const Job& job, const abi::Budget& budget, Instant deadline)
      : loop_(loop), program_(program), job_(job), budget_(budget), deadline_(deadline) {}

  // `depth` is one of SlicePartial's. The slice's partial is of use only as a part of a sum.
  Result<Slice> run(std::span<const rows::TableVersion* const> tables, std::span<const rows::Range> ranges,
                    std::uint32_t depth);
  // That the function was given, in all runs.
  std::uint64_t rows() const { return all_rows_; }

 private:
  Result<bool> next_partition() override { return !std::exchange(opened_, true); }
  std::uint32_t depth() const override { return depth_; }
  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer) override;
  Result<> open_next();

  const Loop& loop_;
  const Program& program_;
  const Job& job_;
  const abi::Budget& budget_;
  const Instant deadline_;
  absl::InlinedVector<std::unique_ptr<rows::TableScan>, 2> scans_;  // One for each shape.
  std::uint64_t all_rows_ = 0;

  // Of the current run.
  std::span<const rows::TableVersion* const> tables_;
  std::span<const rows::Range> ranges_;
  std::uint32_t depth_ = 1;
  std::size_t next_ = 0;  // Counts the pairs of a table and a range.
  rows::TableScan* scan_ = nullptr;
  bool opened_ = false;
};

}  // namespace th::slices
