#pragma once

#include "rows/chunk_writer.h"
#include "rows/prefetcher.h"

namespace th::rows {

// One ScanSpec, bound to one shape of its table, run over one version after another. One thread.
//
// Runs of rows are copied into the chunk by vector code. Rows go through a RowList instead when they are to be grouped,
// or when a string column has too many distinct values for shared codes.
class TableScan {
 public:
  // An unknown column is Code::not_found.
  static Result<std::unique_ptr<TableScan>> bind(const ScanSpec& spec, const std::shared_ptr<const Shape>& shape,
                                                 std::uint64_t most_grouped_rows);

  const Shape& shape() const { return *shape_; }

  // The version has this shape. See Scanner for both.
  Result<> open(const TableVersion& version, const abi::Values* keys, const Bookmark* except = nullptr);
  Result<std::uint32_t> next(std::span<std::byte> buffer);
  void prefetch(std::span<const Prefetcher::Target> targets) { prefetcher_.run(targets); }

 private:
  // The columns that a scan reads: its outputs, then any others that grouping needs.
  struct Columns {
    std::vector<std::uint32_t> positions;
    std::size_t group_key = 0;  // Like the next, counts among `positions`.
    std::vector<std::size_t> group_order;
  };

  TableScan(const ScanSpec& spec, const std::shared_ptr<const Shape>& shape, Columns columns,
            std::uint64_t most_grouped_rows);

  Result<> copy_runs();
  // Adds rows to the list until it has this many, or there are no more.
  Result<> list_rows(std::uint64_t rows);
  Result<> list_groups();

  std::shared_ptr<const Shape> shape_;
  Columns columns_;
  bool grouped_;
  std::uint64_t most_grouped_rows_;
  RowSelector selector_;
  Prefetcher prefetcher_{selector_};
  ChunkWriter writer_;
  RowList list_;
  bool started_ = false;
};

}  // namespace th::rows
