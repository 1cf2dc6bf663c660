#include "rows/version/heat.h"

#include <numeric>

#include "rows/block/block_cache.h"

namespace th::rows {

std::vector<Heat> heat_of(const Layout& layout) {
  std::vector<Heat> heat;
  for (std::uint32_t position = 0; position < layout.shape->columns(); ++position) {
    for (const RowOrder order : {RowOrder::stored, RowOrder::by_key}) heat.push_back({position, order});
  }
  for (const Segment& segment : layout.segments) {
    const auto cached = segment.block->cached();
    if (!cached || !cached->scanned()) continue;
    // Windows tend to start somewhere within their oldest block.
    const Range later_half{std::midpoint(segment.order.min, segment.order.max), segment.order.max};
    for (Heat& column : std::span(heat).first(std::size_t{2} * segment.block->summary().columns)) {
      if (cached->loaded_column(column.position, column.order) != nullptr) column.orders = column.orders | later_half;
    }
  }
  std::erase_if(heat, [](const Heat& column) { return column.orders.empty(); });
  return heat;
}

Result<> warm(const Layout& layout, std::span<const Heat> heat) {
  // One block of corrections stretches the heat over months, but older blocks are read by pages and key files.
  for (auto segment = layout.segments.rbegin(); segment != layout.segments.rend(); ++segment) {
    if (!is_recent({std::prev(segment.base()), layout.segments.end()})) continue;
    for (const Heat& column : heat) {
      if (column.order > RowOrder::by_key || !column.orders.overlaps(segment->order)) continue;
      if (!segment->block->cache().has_spare_room()) return {};
      const auto pinned = segment->block->pin();
      pinned->mark_scanned();
      std::ignore = TH_TRY(pinned->column(column.position, column.order));
    }
  }
  return {};
}

}  // namespace th::rows
