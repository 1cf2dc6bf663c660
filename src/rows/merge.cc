#include "rows/merge.h"

#include "rows/nearly_sorted.h"

namespace th::rows {
namespace {

void add_live_rows(const DeadRows& dead, std::uint32_t rows, std::uint32_t first, std::vector<std::uint32_t>& live) {
  for (std::uint32_t row = 0; row < rows; ++row) {
    if (!is_dead(dead, row)) live.push_back(first + row);
  }
}

// Makes blocks of these rows of the columns that `read` gives, and leaves `rows` in the order of the blocks.
template <class Read>
Result<std::vector<BlockImage>> write_blocks(const Shape& shape, std::vector<std::uint32_t>& rows, std::size_t blocks,
                                             Read read) {
  ColumnValues order;
  if (shape.order) {
    order = TH_TRY(read(*shape.order));
    std::vector<std::uint32_t> late;
    sort_nearly_sorted(std::span(rows), late, [values = order.numbers.data()](std::uint32_t left, std::uint32_t right) {
      return values[left] < values[right];
    });
  }
  const auto share = [&](std::size_t block) {
    return std::span(rows).first(rows.size() * (block + 1) / blocks).subspan(rows.size() * block / blocks);
  };
  std::vector<BlockWriter> writers;
  for (std::size_t block = 0; block < blocks; ++block)
    writers.emplace_back(shape, static_cast<std::uint32_t>(share(block).size()));
  for (std::uint32_t position = 0; position < shape.columns(); ++position) {
    const ColumnValues column = position == shape.order ? std::exchange(order, {}) : TH_TRY(read(position));
    for (std::size_t block = 0; block < blocks; ++block) writers[block].add(column.picked(share(block)));
  }
  std::vector<BlockImage> images;
  for (BlockWriter& writer : writers) images.push_back(std::move(writer).finish());
  return images;
}

}  // namespace

std::shared_ptr<const Block> seal_memory(const TableVersion& version, const std::shared_ptr<const BlockHome>& home) {
  const auto& shape = version.layout->shape;
  std::vector<std::uint32_t> rows;
  add_live_rows(version.memory_dead, version.memory_rows, 0, rows);
  if (rows.empty()) return nullptr;
  auto images = write_blocks(*shape, rows, 1, [&](std::uint32_t position) -> Result<ColumnValues> {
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
      all.append(TH_TRY(source.block->read_column(position, shape.type(position))));
      all.numbers.reserve(first);
    }
    return all;
  };
  for (BlockImage& image : TH_TRY(write_blocks(shape, merge.origins, plan.blocks, read))) {
    merge.blocks.push_back(std::make_shared<const Block>(home, plan.shape, std::move(image)));
  }
  return merge;
}

}  // namespace th::rows
