#include "rows/block_search.h"

#include <absl/container/flat_hash_set.h>

#include "rows/block_cache.h"
#include "rows/kernels.h"

namespace th::rows {
namespace {

// A partition's keys mostly turn up in every page, so they tell pages apart only if the primary key has nothing else.
bool tells_apart(const Shape& shape, std::uint32_t position) {
  return position != shape.partition || shape.primary_key.size() == 1;
}

}  // namespace

Result<std::shared_ptr<const std::vector<Range>>> BlockSearch::ranks_of(std::uint32_t position) {
  const PartId id{PartKind::key_ranks, position};
  if (auto ranks = block_.find<std::vector<Range>>(id)) return ranks;
  ColumnValues column = TH_TRY(reader_.read_values(position));
  if (!column.texts.empty()) {
    for (std::int64_t& code : column.numbers) code = rank_of(column.texts[code]);
  }
  std::vector<Range> ranks;
  for (Run rest{0, block_.summary().rows}; rest.size() > 0;) {
    const Run page = rest.first(reader_.page_rows());
    ranks.push_back(Range::of(std::span(column.numbers).subspan(page.begin, page.size())));
    rest.begin = page.end;
  }
  const std::size_t size_bytes = ranks.size() * sizeof(Range) + kPartBytes;
  return block_.keep(id, std::move(ranks), size_bytes);
}

Result<> BlockSearch::add_pages(std::span<const Key> keys, std::vector<Run>& runs) {
  const Shape& shape = block_.shape();
  const std::uint32_t rows = block_.summary().rows;
  std::vector<bool> ruled_out((rows - 1) / reader_.page_rows() + 1);
  std::vector<std::int64_t> sought;
  for (const std::uint32_t position : shape.primary_key) {
    if (!tells_apart(shape, position)) continue;
    const auto ranks = TH_TRY(ranks_of(position));
    sought.clear();
    for (const Key key : keys) sought.push_back(rank_of(key[position]));
    std::ranges::sort(sought);
    for (std::size_t page = 0; page < ranks->size(); ++page) {
      const auto least = std::ranges::lower_bound(sought, (*ranks)[page].min);
      if (least == sought.end() || *least > (*ranks)[page].max) ruled_out[page] = true;
    }
  }
  for (std::uint32_t page = 0; page < ruled_out.size(); ++page) {
    if (!ruled_out[page]) runs.push_back(Run{page * reader_.page_rows(), rows}.first(reader_.page_rows()));
  }
  return {};
}

Result<const ColumnView*> BlockSearch::page_at(std::uint32_t position, std::uint32_t index) {
  if (open_.size() <= position) open_.resize(position + 1);
  OpenPage& open = open_[position];
  if (!open.page || open.index != index) {
    open = {index};
    const BlockCache& cache = block_.cache();
    TH_TRY(reader_.load_pages(position, index, {&open.page, 1}, cache.used_bytes() < cache.capacity_bytes() / 8));
  }
  return &open.page->view();
}

Result<Value> BlockSearch::cell(std::uint32_t row, std::uint32_t position, ColumnType type) {
  if (position >= block_.summary().columns) return Value();
  return TH_TRY(page_at(position, row / reader_.page_rows()))->value_at(row % reader_.page_rows(), type);
}

Result<> BlockSearch::find(std::span<const Key> keys, std::vector<Run> runs,
                           absl::FunctionRef<void(std::uint32_t, Key)> visit) {
  const Shape& shape = block_.shape();
  const std::uint32_t lead = *std::ranges::find_if(shape.primary_key, std::bind_front(tells_apart, std::cref(shape)));
  const ColumnType type = shape.type(lead);
  absl::flat_hash_set<std::int64_t> tokens;
  Range span;
  for (const Key key : keys) span.include(*tokens.insert(token_of(key[lead])).first);

  const std::uint32_t page_rows = reader_.page_rows();
  absl::InlinedVector<std::uint64_t, 64> mask(mask_words(page_rows));
  std::vector<std::uint32_t> alike;
  std::ranges::sort(runs, {}, &Run::begin);
  for (std::uint32_t next = 0; const Run run : runs) {
    for (next = std::max(next, run.begin); next < run.end;) {
      const Run part = Run{next % page_rows, page_rows}.first(run.end - next);
      const ColumnView& column = *TH_TRY(page_at(lead, next / page_rows));
      fill_mask(part.size(), mask.data());
      if (type != ColumnType::string) keep_inside(column.values, part, span, mask.data());
      for_each_set(part.size(), mask.data(), [&](std::uint32_t at) {
        const std::uint32_t row = part.begin + at;
        if (tokens.contains(type == ColumnType::string ? token_of(column.text_at(row)) : column.values[row]))
          alike.push_back(next + at);
      });
      next += part.size();
      absl::InlinedVector<Value, 8> key(alike.empty() ? 0 : shape.primary_key.back() + 1);
      for (const std::uint32_t row : std::exchange(alike, {})) {
        for (const std::uint32_t position : shape.primary_key)
          key[position] = TH_TRY(cell(row, position, shape.type(position)));
        visit(row, key);
      }
    }
  }
  return {};
}

}  // namespace th::rows
