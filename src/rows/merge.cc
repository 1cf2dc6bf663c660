#include "rows/merge.h"

#include "rows/nearly_sorted.h"

namespace th::rows {
namespace {

constexpr std::uint64_t kMergeBytes = 32_MiB;

void add_live_rows(const DeadRows& dead, std::uint32_t rows, std::uint32_t first, std::vector<std::uint32_t>& live) {
  for (std::uint32_t row = 0; row < rows; ++row) {
    if (!is_dead(dead, row)) live.push_back(first + row);
  }
}

// Makes a block of these rows of the columns that `read` gives, and leaves `rows` in the order of the block.
template <class Read>
Result<BlockImage> write_block(const Shape& shape, std::vector<std::uint32_t>& rows, Read read) {
  ColumnValues order;
  if (shape.order) {
    order = TH_TRY(read(*shape.order));
    std::vector<std::uint32_t> late;
    sort_nearly_sorted(std::span(rows), late, [values = order.numbers.data()](std::uint32_t left, std::uint32_t right) {
      return values[left] < values[right];
    });
  }
  BlockWriter writer(shape, static_cast<std::uint32_t>(rows.size()));
  for (std::uint32_t position = 0; position < shape.columns(); ++position) {
    ColumnValues column = position == shape.order ? std::exchange(order, {}) : TH_TRY(read(position));
    column.pick(rows);
    writer.add(column);
  }
  return std::move(writer).finish();
}

std::uint64_t weight_bytes(const Segment& segment) {
  return segment.block->summary().size_bytes + segment.block->summary().text_bytes;
}

bool is_full(const Segment& segment, std::uint32_t block_rows) {
  return segment.live_rows() > block_rows / 2 || weight_bytes(segment) > kMergeBytes / 2;
}

// The most segments from the end of `open` whose oldest is small enough, beside the newer ones, to be worth rewriting.
std::span<const Segment> choose_among(std::span<const Segment> open, Effort effort, std::uint32_t block_rows) {
  std::size_t first = open.size();
  std::uint64_t newer_rows = 0;
  for (std::size_t at = open.size(); at-- > 0;) {
    const std::uint64_t rows = open[at].live_rows();
    const bool worth_it = effort == Effort::thrifty ? rows * 4 <= newer_rows : rows <= newer_rows * 16;
    if (worth_it) first = at;
    newer_rows += rows;
  }
  std::size_t end = first;
  for (std::uint64_t rows = 0, bytes = 0; end < open.size(); ++end) {
    rows += open[end].live_rows();
    bytes += weight_bytes(open[end]);
    if (rows > block_rows || bytes > kMergeBytes) break;
  }
  return open.subspan(first, end - first);
}

}  // namespace

std::shared_ptr<const Block> seal_memory(const TableVersion& version, const std::shared_ptr<const BlockHome>& home) {
  const auto& shape = version.layout->shape;
  std::vector<std::uint32_t> rows;
  add_live_rows(version.memory_dead, version.memory_rows, 0, rows);
  if (rows.empty()) return nullptr;
  auto image = write_block(*shape, rows, [&](std::uint32_t position) -> Result<ColumnValues> {
    return ColumnValues::of(version.memory->column(position), version.memory_rows, shape->type(position));
  });
  return std::make_shared<const Block>(home, shape, *std::move(image));
}

Result<Merge> merge_segments(std::vector<Segment> sources, const std::shared_ptr<const Shape>& shape,
                             const std::shared_ptr<const BlockHome>& home) {
  Merge merge{.sources = std::move(sources)};
  std::uint32_t first = 0;
  for (const Segment& source : merge.sources) {
    add_live_rows(source.dead, source.rows, first, merge.origins);
    first += source.rows;
  }
  BlockImage image = TH_TRY(write_block(*shape, merge.origins, [&](std::uint32_t position) -> Result<ColumnValues> {
    ColumnValues all;
    for (const Segment& source : merge.sources) {
      all.append(TH_TRY(source.block->read_column(position, shape->type(position))));
      all.numbers.reserve(first);
    }
    return all;
  }));
  merge.block = std::make_shared<const Block>(home, shape, std::move(image));
  return merge;
}

std::span<const Segment> choose_merge(const Layout& layout, Effort effort, std::uint32_t block_rows) {
  const std::span<const Segment> segments = layout.segments;
  for (std::size_t begin = 0, end = 0; begin < segments.size(); begin = ++end) {
    while (end < segments.size() && !is_full(segments[end], block_rows)) ++end;
    const auto chosen = choose_among(segments.subspan(begin, end - begin), effort, block_rows);
    if (chosen.size() > 1) return chosen;
  }
  for (const Segment& segment : segments) {
    if (segment.dead && (effort == Effort::purge || segment.live_rows() < segment.rows / 2)) return {&segment, 1};
  }
  return {};
}

}  // namespace th::rows
