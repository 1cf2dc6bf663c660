#include "shard/audit_window.h"

#include <algorithm>

#include "rows/row_selector.h"

namespace th {
namespace {

using rows::Range;

// The part of a block or memory table that lies in a window, if its rows are spread evenly.
struct Stretch {
  Range orders;
  double rows = 0;
};

double length(Range range) { return static_cast<double>(range.spread()) + 1; }

// It goes by the blocks themselves, and not by anything that a cache also relies on.
std::vector<Stretch> stretches_of(const ScanSpec& spec, std::span<const Feed::Shard> shards) {
  std::vector<Stretch> stretches;
  for (const Feed::Shard& shard : shards) {
    const rows::TableVersion* const table = shard.version->find(spec.table);
    if (table == nullptr) continue;
    std::vector<BoundFilter> on_order = spec.filters;
    std::erase_if(on_order, [&](const auto& filter) { return filter.column != table->layout->shape->schema.order_by; });
    const Range window = rows::RowSelector(table->layout->shape, {}, on_order).window();
    const auto add = [&](Range orders, std::uint32_t count) {
      if (orders.overlaps(window))
        stretches.push_back({orders & window, count * length(orders & window) / length(orders)});
    };
    add(table->memory_order, table->memory_rows);
    for (const rows::Segment& segment : table->layout->segments) add(segment.order, segment.rows);
  }
  return stretches;
}

double share_within(const Stretch& stretch, Range part) {
  return stretch.orders.overlaps(part) ? stretch.rows * length(stretch.orders & part) / length(stretch.orders) : 0;
}

double rows_within(std::span<const Stretch> stretches, Range part) {
  double total = 0;
  for (const Stretch& stretch : stretches) total += share_within(stretch, part);
  return total;
}

// The order of the row at this place among all the stretches' rows.
std::int64_t order_at(std::span<const Stretch> stretches, double place) {
  for (const auto& [orders, count] : stretches) {
    if (place < count) {
      const auto offset = static_cast<std::uint64_t>(length(orders) * (place / count));  // Below 2^64.
      return static_cast<std::int64_t>(static_cast<std::uint64_t>(orders.min) + std::min(offset, orders.spread()));
    }
    place -= count;
  }
  return stretches.back().orders.max;
}

Range around(std::int64_t order, std::uint64_t reach) { return widen({order, order}, reach); }

}  // namespace

std::uint64_t rows_in_window(const ScanSpec& spec, std::span<const Feed::Shard> shards) {
  return static_cast<std::uint64_t>(rows_within(stretches_of(spec, shards), Range::all()));
}

double rows_in_range(TableId table, Feed::Shard shard, Range window) {
  const rows::TableVersion* const version = shard.version->find(table);
  if (version == nullptr) return 0;
  double total = share_within({version->memory_order, static_cast<double>(version->memory_rows)}, window);
  for (const rows::Segment& segment : version->layout->segments)
    total += share_within({segment.order, static_cast<double>(segment.rows)}, window);
  return total;
}

const rows::Shape* shape_of(TableId table, std::span<const Feed::Shard> shards) {
  for (const Feed::Shard& shard : shards) {
    if (const rows::TableVersion* const version = shard.version->find(table)) return version->layout->shape.get();
  }
  return nullptr;
}

Range widen(Range range, std::uint64_t reach) {
  const std::uint64_t below = std::min(reach, Range{Range::all().min, range.min}.spread());
  const std::uint64_t above = std::min(reach, Range{range.max, Range::all().max}.spread());
  return {static_cast<std::int64_t>(static_cast<std::uint64_t>(range.min) - below),
          static_cast<std::int64_t>(static_cast<std::uint64_t>(range.max) + above)};
}

void set_window(ScanSpec& spec, std::span<const Feed::Shard> shards, Range window) {
  const rows::Shape* const shape = shape_of(spec.table, shards);
  if (shape == nullptr || !shape->order) return;
  spec.filters.push_back({shape->schema.order_by, abi::Compare::ge, std::vector{window.min}});
  spec.filters.push_back({shape->schema.order_by, abi::Compare::le, std::vector{window.max}});
}

bool narrow_window(ScanSpec& spec, std::span<const Feed::Shard> shards, std::uint64_t rows, std::uint64_t draw) {
  const rows::TableVersion* const table = shards.front().version->find(spec.table);
  const std::vector<Stretch> stretches = stretches_of(spec, shards);
  if (table == nullptr || !table->layout->shape->order || stretches.empty()) return false;
  const auto total = static_cast<std::uint64_t>(rows_within(stretches, Range::all()));
  const std::int64_t middle = order_at(stretches, static_cast<double>(draw % (total + 1)));
  std::uint64_t reach = 0;  // The largest that holds no more rows than wanted, found bit by bit.
  for (std::uint64_t bit = std::uint64_t{1} << 63; bit != 0; bit /= 2) {
    if (rows_within(stretches, around(middle, reach | bit)) <= static_cast<double>(rows)) reach |= bit;
  }
  set_window(spec, shards, around(middle, reach));
  return true;
}

}  // namespace th
