#pragma once

#include "rows/scan/table_scan.h"
#include "shard/tree/shelf.h"
#include "shard/tree/total.h"

namespace th::slices {

// Rows for the function: of some source, those that pass the input's filters.
struct Reading {
  struct OfBlock {
    rows::Segment segment;
    rows::Run run;
  };
  struct OfMemory {
    Range orders;
  };

  const ScanSpec* input;
  const rows::TableVersion* table;  // For stretches, any of that table.
  std::variant<Stretches, Range, OfBlock, OfMemory> source;
};

// What some rows add up from.
struct Terms {
  void append(Terms more);
  bool has_abridged() const;
  // Has the disk begin on the runs of blocks that it reads.
  Result<> will_read() const;

  std::vector<Shared> slices;
  std::vector<Reading> added;
  std::vector<Reading> removed;  // They are among the rows of the other two.
  double unsliced_rows = 0;      // About, in the readings.
};

// One worker's turn with one job's function. One thread.
class Work final : RowSource {
 public:
  // All outlive it, and so do the inputs of its readings. `caching` is for the runs of blocks.
  Work(Shelf& shelf, const Program& program, const Job& job, Instant deadline, rows::Caching caching)
      : shelf_(shelf), program_(program), job_(job), deadline_(deadline), caching_(caching) {}

  Shelf& shelf() const { return shelf_; }
  const abi::Budget& budget() const { return job_.budget; }
  rows::Caching caching() const { return caching_; }
  // That the function has got.
  std::uint64_t read_rows() const { return read_rows_; }

  // Returns how many rows the function got.
  Result<std::uint64_t> run(std::span<const Reading> readings, EmitSink& sink);
  Result<> read(std::span<const Reading> readings, Total& total);
  // False as from Total::end_removing().
  Result<bool> add_up(const Terms& terms, Total& total);
  // Leaves out the readings in which no row passes. For a few rows, that takes far less time than starting the
  // function.
  Result<> drop_empty(std::vector<Reading>& readings);
  // The same for a large whole slice and the terms' readings. Only the keys of those rows are added up, and the others
  // are copied. Nothing if the rows cannot be subtracted.
  Result<std::optional<Slice>> amend(const Slice& whole, const Terms& terms, const Form& form);

  // For the making of slices, whose rows do not count as read.
  Result<> run(ColumnSource& source, EmitSink& sink) const;
  Cut cut_for(Family& family, std::uint64_t rows) const;
  // The slice that is to be kept of a total over this many stored rows. `old` is null, or what it replaces.
  Slice cut(Total& total, Family& family, PartitionId partition, std::uint64_t rows, const Wanted& wanted,
            const Kept* old) const;

 private:
  struct Bound {
    const ScanSpec* input;
    std::unique_ptr<rows::TableScan> scan;
  };

  Result<> add_rows(const Terms& terms, Total& total);
  Result<bool> next_partition() override;
  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer) override;
  Result<> open(const Reading& reading);

  Shelf& shelf_;
  const Program& program_;
  const Job& job_;
  const Instant deadline_;
  const rows::Caching caching_;
  absl::InlinedVector<Bound, 2> scans_;  // One for each input and shape.
  std::uint64_t read_rows_ = 0;

  // Of the current run.
  std::span<const Reading> unopened_;
  rows::TableScan* scan_ = nullptr;
  bool opened_ = false;
  std::span<const Reading> then_removed_;  // From the next, as the function's second partition.
  Total* removing_from_ = nullptr;
  std::uint64_t counted_rows_ = 0;  // Of read_rows_, in that total.
};

inline SliceStore::Use use_by(const Family& family) {
  return family.repeats() ? SliceStore::Use::lasting : SliceStore::Use::in_passing;
}

// Which slices a sum may be made of. Other rows are read.
enum class Using : std::uint8_t { all, no_leaves, whole_ones, none };

}  // namespace th::slices
