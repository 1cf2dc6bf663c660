#pragma once

#include "partial/taken_rows.h"
#include "rows/scan/table_scan.h"
#include "shard/run/stage_run.h"
#include "shard/tree/change_log.h"
#include "shard/tree/family.h"
#include "shard/tree/grid.h"
#include "shard/tree/moment.h"
#include "shard/tree/slice_store.h"

namespace th::slices {

// Rows for the function: of the stretches and of the members' ranges, those that pass the input's filters.
struct Reading {
  const ScanSpec& input;
  std::span<const Moment::Member> members;  // At least one.
  Stretches stretches;
  absl::InlinedVector<Range, 2> ranges;
};

// Runs a family's function over some readings, all as the rows of one partition. One thread.
class StageRunner final : RowSource, RowTaker {
 public:
  // All outlive it, and so do the readings' inputs.
  struct Setup {
    const Loop& loop;
    const Program& program;
    const Job& job;
    const abi::Budget& budget;  // In place of the job's.
    Instant deadline;
    rows::PassingPages* passing = nullptr;  // See BlockReader.
  };

  explicit StageRunner(const Setup& setup) : setup_(setup) {}

  const abi::Budget& budget() const { return setup_.budget; }
  // `depth` is one of SlicePartial's. The slice's partial is of use only as a part of a sum.
  Result<Slice> run(std::span<const Reading> readings, std::uint32_t depth);
  // The same in steps of about this many rows, whose partials stay in the CPU's cache.
  // Rows that go to `taken`, which may be null, are in no step's partial and do not end a step.
  Result<> run_in_steps(std::span<const Reading> readings, std::uint32_t depth, double step_rows, TakenRows* taken,
                        absl::FunctionRef<Result<>(Slice)> each);
  // That the function was given, in all runs.
  std::uint64_t rows() const { return all_rows_; }

 private:
  struct Bound {
    const ScanSpec* input;
    std::unique_ptr<rows::TableScan> scan;
  };

  Result<bool> next_partition() override { return !std::exchange(opened_, true); }
  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer) override;
  bool take(std::uint32_t tally, std::span<const std::int64_t> keys, std::span<const std::int64_t> values) override;
  bool take(std::uint32_t tally, const CodedTexts& keys, std::span<const std::int64_t> values) override;
  bool note_offer(bool taken);
  Result<bool> open_next();
  Result<> bind(const ScanSpec& input, const rows::TableVersion& table);

  const Setup setup_;
  absl::InlinedVector<Bound, 2> scans_;  // One for each input and shape.
  std::uint64_t all_rows_ = 0;

  // Of the current run.
  std::span<const Reading> readings_;  // Not yet read to their end.
  std::size_t next_ = 0;  // In the first of them: 0 for its stretches, and then each pair of a member and a range.
  rows::TableScan* scan_ = nullptr;
  bool opened_ = false;
  double rows_due_ = 0;  // In this step.
  TakenRows* taken_ = nullptr;
  std::uint32_t chunk_rows_ = 0;
  enum class Offers : std::uint8_t { none, all_taken, declined };
  Offers offers_ = Offers::none;  // Since the last chunk.
  bool drained_ = false;
};

}  // namespace th::slices
