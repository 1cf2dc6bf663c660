#pragma once

#include <absl/functional/function_ref.h>

#include "rows/scan/chunk_writer.h"
#include "rows/scan/key_scan.h"
#include "rows/scan/prefetcher.h"

namespace th::rows {

// One ScanSpec, bound to one shape of its table, run over one version after another. One thread.
//
// Runs of rows are copied into the chunk by vector code. Rows go through a RowList instead when they are to be grouped,
// or when a string column has too many distinct values for shared codes and cannot be lent.
class TableScan {
 public:
  // A dropped column leaves a hole, so an unknown one is yet to come, and is Code::unavailable.
  static Result<std::unique_ptr<TableScan>> bind(const ScanSpec& spec, const std::shared_ptr<const Shape>& shape,
                                                 std::uint64_t most_grouped_rows);

  const Shape& shape() const { return *shape_; }
  // Of the columns that it reads, for output or to filter.
  std::span<const std::uint32_t> positions() const { return selector_.positions(); }
  void set_caching(Caching caching) { selector_.set_caching(caching); }
  // For chunks that go to Program::run_shaped(). See LentTexts.
  void lend_texts() { lends_ = true; }
  void offer_spans_to(SpanTaker* taker) { selector_.offer_spans_to(taker); }

  // See Scanner for these. The version of open() has this shape, and `within` narrows the spec's window.
  Result<> open(const TableVersion& version, const abi::Values* keys, Range within = Range::all());
  // See RowSelector.
  void open(const KeySpan& span) { selector_.open(span); }
  Result<> open(const Segment& segment, Run rows);
  void open(std::span<const Stretch> stretches);
  void open(std::span<Portion> portions);
  void open_memory(const TableVersion& version, Range within);
  std::optional<std::uint64_t> open_located(const TableVersion& version, std::span<const std::int64_t> keys);
  Result<std::uint32_t> next(std::span<std::byte> buffer, absl::FunctionRef<bool(std::uint32_t)> go_on);
  // In place of next(), for a scan without keys: whether it has any row.
  Result<bool> has_rows() { return TH_TRY(selector_.next(kMaskRows)).selected > 0; }
  void prefetch(std::span<const TableVersion* const> targets) { prefetcher_.run(targets); }
  std::size_t locate(std::span<const KeyScan::Target> targets) { return key_scan_.locate(targets); }

 private:
  // The columns that a scan reads: its outputs, then any others that grouping needs.
  struct Columns {
    Positions positions;
    std::size_t group_key = 0;  // Like the next, counts among `positions`.
    std::vector<std::size_t> group_order;
  };

  TableScan(const ScanSpec& spec, const std::shared_ptr<const Shape>& shape, Columns columns,
            std::uint64_t most_grouped_rows);

  void forget_source();
  void copy_located(absl::FunctionRef<bool(std::uint32_t)> go_on);
  Result<> copy_runs();
  // Adds rows to the list until it has this many, or there are no more.
  Result<> list_rows(std::uint64_t rows);
  Result<> list_groups();

  std::shared_ptr<const Shape> shape_;
  Columns columns_;
  bool grouped_;
  RowList::KeyOrder key_order_;
  std::uint64_t most_grouped_rows_;
  RowSelector selector_;
  Prefetcher prefetcher_{selector_};
  KeyScan key_scan_{selector_};
  ChunkWriter writer_;
  RowList list_;
  bool lends_ = false;
  std::shared_ptr<const void> lender_;
  Piece held_back_;       // The selector's last, if its strings did not suit the last chunk.
  bool located_ = false;  // The rows come from key_scan_.
  bool started_ = false;
};

}  // namespace th::rows
