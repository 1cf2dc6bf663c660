#include "rows/scan/read_ahead.h"

#include "base/check.h"
#include "rows/scan/table_scan.h"

namespace th::rows {
namespace {

// To ask for a block takes as long as to read this many of its rows.
constexpr std::uint32_t kLeastRowsOfABlock = 16'384;

Range window_of(const ScanSpec& spec, const Layout& layout) {
  return RowSelector(layout.shape, {}, spec.filters).window();
}

}  // namespace

void ReadAhead::ask(const ScanSpec& spec, const TableVersion& table) {
  const Layout& layout = *table.layout;
  if (rows_left_ <= 0 || indexed_filter(*layout.shape, spec.filters) != nullptr) return;
  const auto scan = TableScan::bind(spec, layout.shape, 0);
  if (!scan) return;
  TH_PROBE("rows_read_ahead");
  const Range window = window_of(spec, layout);
  PageWalk walk;
  for (std::size_t end = layout.segments.size();
       rows_left_ > 0 && (end = layout.end_of_overlapping(end, window)) > 0;) {
    const Segment& segment = layout.segments[--end];
    Misses misses;
    std::ignore = walk.fetch(*segment.block, {0, segment.rows}, window, (*scan)->positions(), misses);
    walk.close();
    const double share = (static_cast<double>((segment.order & window).spread()) + 1) /
                         (static_cast<double>(segment.order.spread()) + 1);
    rows_left_ -= std::max(static_cast<std::uint32_t>(share * segment.rows), kLeastRowsOfABlock);
  }
}

}  // namespace th::rows
