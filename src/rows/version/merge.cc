#include "rows/version/merge.h"

#include "base/background.h"
#include "base/check.h"
#include "rows/column/column_codec.h"
#include "rows/column/nearly_sorted.h"

namespace th::rows {
namespace {

// One column of them takes a tenth of a millisecond.
constexpr std::uint32_t kRowsWorthGivingWay = 8192;

void add_live_rows(const DeadRows& dead, std::uint32_t rows, std::uint32_t first, std::vector<std::uint32_t>& live) {
  for (std::uint32_t row = 0; row < rows; ++row) {
    if (!is_dead(dead, row)) live.push_back(first + row);
  }
}

using Rows = std::span<const std::uint32_t>;

// The sorted rows without their stragglers, which are those beyond Tukey's fences: more than one and a half times the
// middle half's spread away from that half. Evenly spread rows end a third of the way there.
Rows core_of(Rows rows, std::span<const std::int64_t> orders) {
  const auto order_of = [&](std::uint32_t row) { return __int128{orders[row]}; };
  const __int128 low = order_of(rows[rows.size() / 4]);
  const __int128 high = order_of(rows[rows.size() * 3 / 4]);
  const __int128 reach = (high - low) * 3 / 2;
  return {std::ranges::lower_bound(rows, low - reach, {}, order_of),
          std::ranges::upper_bound(rows, high + reach, {}, order_of)};
}

// The sorted rows of each new block. `orders` is empty without an order column.
std::vector<Rows> cut_into_blocks(const MergePlan& plan, Rows rows, std::span<const std::int64_t> orders) {
  std::vector<Rows> shares;
  const Rows core = plan.blocks == 1 && !orders.empty() ? core_of(rows, orders) : rows;
  if (core.size() < rows.size() && core.size() >= plan.least_core_rows) {
    TH_PROBE("rows_stragglers_set_apart");
    shares = {{rows.begin(), core.begin()}, core, {core.end(), rows.end()}};
    std::erase_if(shares, [](Rows share) { return share.empty(); });
    return shares;
  }
  for (std::size_t block = 0; block < plan.blocks; ++block)
    shares.push_back(rows.first(rows.size() * (block + 1) / plan.blocks).subspan(rows.size() * block / plan.blocks));
  return shares;
}

// Makes blocks of these rows of the columns that `read` gives, and leaves `rows` in the order of the blocks.
template <class Read>
Result<std::vector<BlockImage>> write_blocks(const MergePlan& plan, std::vector<std::uint32_t>& rows, Read read) {
  const Shape& shape = *plan.shape;
  ColumnValues order;
  if (shape.order) {
    order = TH_TRY(read(*shape.order));
    std::vector<std::uint32_t> late;
    sort_nearly_sorted(std::span(rows), late, [values = order.numbers.data()](std::uint32_t left, std::uint32_t right) {
      return values[left] < values[right];
    });
  }
  const std::vector<Rows> shares = cut_into_blocks(plan, rows, order.numbers);
  std::vector<BlockWriter> writers;
  for (const Rows share : shares) writers.emplace_back(shape, static_cast<std::uint32_t>(share.size()));
  for (std::uint32_t position = 0; position < shape.columns(); ++position) {
    if (shape.is_hole(position)) {
      for (std::size_t block = 0; block < shares.size(); ++block) {
        const auto count = static_cast<std::uint32_t>(shares[block].size());
        writers[block].add(ColumnValues::of(null_column(), count, shape.type(position)));
      }
      continue;
    }
    const ColumnValues column = position == shape.order ? std::exchange(order, {}) : TH_TRY(read(position));
    for (std::size_t block = 0; block < shares.size(); ++block) writers[block].add(column.picked(shares[block]));
  }
  std::vector<BlockImage> images;
  for (BlockWriter& writer : writers) images.push_back(std::move(writer).finish());
  return images;
}

std::shared_ptr<const Origin> as_origin(const Segment& source) {
  if (!source.dead || source.dead->size() > Origin::kMostDropped) return nullptr;
  auto origin = std::make_shared<Origin>(source.block->summary().sum, source.rows);
  source.dead->list(0, origin->dropped);
  return origin;
}

}  // namespace

std::shared_ptr<const Block> seal_memory(const TableVersion& version, const std::shared_ptr<const BlockHome>& home) {
  const auto& shape = version.layout->shape;
  std::vector<std::uint32_t> rows;
  add_live_rows(version.memory_dead, version.memory_rows, 0, rows);
  if (rows.empty()) return nullptr;
  auto images = write_blocks({shape}, rows, [&](std::uint32_t position) -> Result<ColumnValues> {
    return ColumnValues::of(version.memory->column(position), version.memory_rows, shape->type(position));
  });
  return std::make_shared<const Block>(home, shape, std::move(images->front()));
}

Result<Merge> merge_segments(MergePlan plan, const std::shared_ptr<const BlockHome>& home) {
  const Shape& shape = *plan.shape;
  Merge merge{.sources = std::move(plan.sources)};
  std::uint32_t first = 0;
  for (const Segment& source : merge.sources) {
    add_live_rows(source.dead, source.rows, first, merge.origins);
    first += source.rows;
  }
  const auto read = [&](std::uint32_t position) -> Result<ColumnValues> {
    ColumnValues all;
    for (const Segment& source : merge.sources) {
      if (source.rows >= kRowsWorthGivingWay) BackgroundWork::give_way();
      all.append(TH_TRY(source.block->read_column(position, shape.type(position))));
      all.numbers.reserve(first);
    }
    return all;
  };
  std::vector<BlockImage> images = TH_TRY(write_blocks(plan, merge.origins, read));
  const bool only_drops = merge.sources.size() == 1 && images.size() == 1 && std::ranges::is_sorted(merge.origins);
  const auto origin = only_drops ? as_origin(merge.sources[0]) : nullptr;
  for (BlockImage& image : images)
    merge.blocks.push_back(std::make_shared<const Block>(home, plan.shape, std::move(image), origin));
  return merge;
}

Result<BlockImage> without_dead_rows(std::shared_ptr<const Shape> shape, const BlockImage& image,
                                     const DeadRows& dead) {
  const BlockSummary& summary = image.summary;
  const std::string_view bytes = image.bytes;
  const std::vector<Section> sections = TH_TRY(parse_head(bytes.substr(0, summary.head_bytes), summary));
  const MergePlan plan{std::move(shape)};
  const auto read = [&](std::uint32_t position) -> Result<ColumnValues> {
    const ColumnType type = plan.shape->type(position);
    if (position >= summary.columns) return ColumnValues::of(null_column(), summary.rows, type);
    return decode_column(bytes.substr(sections[position].offset, sections[position].size_bytes), summary.rows, type);
  };
  std::vector<std::uint32_t> rows;
  add_live_rows(dead, summary.rows, 0, rows);
  return std::move(TH_TRY(write_blocks(plan, rows, read)).front());
}

}  // namespace th::rows
