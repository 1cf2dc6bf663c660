#pragma once

#include "rows/scan/table_scan.h"
#include "shard/run/order_run.h"
#include "shard/timeline/change_log.h"

namespace th::timeline {

// Gives an order's `row` function some rows from anywhere, as one partition. One thread.
class RowFeed final : RowSource {
 public:
  struct OfBlock {
    const rows::Segment* segment;
    rows::Run run;
  };
  struct OfMemory {
    rows::Range orders;
  };
  struct Source {
    const ScanSpec* input;            // Its filters apply. All have the columns of the job.
    const rows::TableVersion* table;  // For stretches, any of that table.
    std::variant<std::span<const rows::Stretch>, rows::Range, OfBlock, OfMemory> rows;
  };

  // All outlive it, and so do the inputs of its sources.
  RowFeed(Env& env, const OrderRun::Setup& setup, rows::Caching caching = rows::Caching::on)
      : env_(env), setup_(setup), caching_(caching) {}

  // Returns how many rows the function got. The cap on CPU applies to each call.
  Result<std::uint64_t> run(std::span<const Source> sources, EmitSink& sink);

 private:
  Result<bool> next_partition() override { return !std::exchange(is_open_, true); }
  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer) override;
  Result<> open(const Source& source);

  Env& env_;
  const OrderRun::Setup& setup_;
  const rows::Caching caching_;
  absl::InlinedVector<std::pair<const ScanSpec*, std::unique_ptr<rows::TableScan>>, 2> scans_;  // For each shape too.

  // Of the current run.
  std::span<const Source> unopened_;
  bool is_open_ = false;
  rows::TableScan* scan_ = nullptr;
  std::uint64_t rows_ = 0;
};

}  // namespace th::timeline
