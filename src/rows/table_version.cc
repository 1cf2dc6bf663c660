#include "rows/table_version.h"

namespace th::rows {

Layout::Layout(std::shared_ptr<const Shape> table_shape, std::vector<Segment> oldest_first)
    : shape(std::move(table_shape)), segments(std::move(oldest_first)), key_ranks(shape->primary_key.size()) {
  for (Segment& segment : segments) {
    const BlockSummary& summary = segment.block->summary();
    orders = orders | summary.order;
    segment.rows = summary.rows;
    segment.order = summary.order;
    segment.order_reach = orders.max;
    for (std::size_t key = 0; key < key_ranks.size(); ++key) key_ranks[key] = key_ranks[key] | summary.key_ranks[key];
    live_rows += segment.live_rows();
    size_bytes += summary.size_bytes;
  }
}

}  // namespace th::rows
