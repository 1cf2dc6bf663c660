#include "rows/version/table_version.h"

#include "base/secret_hash.h"

namespace th::rows {
namespace {

// About the root of the number of blocks in a partition's year.
constexpr std::size_t kGroupSegments = 32;

}  // namespace

// Small blocks that wait to be merged do not make a large one old.
bool is_recent(std::span<const Segment> it_and_newer) {
  if (it_and_newer.size() <= kRecentSegments) return true;
  const std::uint64_t most_rows = kRecentSegments * it_and_newer.front().rows;
  std::uint64_t rows = 0;
  return std::ranges::all_of(it_and_newer, [&](const Segment& segment) { return (rows += segment.rows) <= most_rows; });
}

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
    blocks_hash = mix_key(blocks_hash + secret_seed(), static_cast<std::int64_t>(summary.sum));
  }
  group_orders.resize(segments.size() / kGroupSegments);
  for (std::size_t at = 0; at < group_orders.size() * kGroupSegments; ++at)
    group_orders[at / kGroupSegments] = group_orders[at / kGroupSegments] | segments[at].order;
}

std::size_t Layout::end_of_overlapping(std::size_t end, Range window) const {
  for (; end > 0; --end) {
    if (segments[end - 1].order_reach < window.min) return 0;
    while (end > 0 && end % kGroupSegments == 0 && !group_orders[end / kGroupSegments - 1].overlaps(window))
      end -= kGroupSegments;
    if (end == 0 || segments[end - 1].order.overlaps(window)) break;
  }
  return end;
}

}  // namespace th::rows
