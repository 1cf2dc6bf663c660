#include "rows/block_search.h"

#include <absl/container/inlined_vector.h>

#include "base/check.h"
#include "rows/block_cache.h"
#include "rows/kernels.h"

namespace th::rows {
namespace {

// An eighth of the usual cache. A larger one is no reason to hold more of a wide file that is sent again.
constexpr std::uint64_t kMostKeptBytes = 128_MiB;
// A vector loop passes over a page this many times while a binary search is made for each row.
constexpr std::size_t kMostPasses = 128;

// A partition's keys mostly turn up in every page, so they tell pages apart only if the primary key has nothing else.
bool tells_apart(const Shape& shape, std::uint32_t position) {
  return position != shape.partition || shape.primary_key.size() == 1;
}

}  // namespace

BlockSearch::BlockSearch(const Block& block)
    : block_(block),
      reader_(block),
      lead_(*std::ranges::find_if(block.shape().primary_key, std::bind_front(tells_apart, std::cref(block.shape())))) {}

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

void BlockSearch::plan_rows(Key key, Run rows) {
  const auto token = static_cast<std::uint32_t>(tokens_.size());
  tokens_.push_back(token_of(key[lead_]));
  probes_.push_back({rows, {token, token + 1}});
}

Result<std::uint32_t> BlockSearch::plan_pages(std::span<const Key> keys) {
  const Shape& shape = block_.shape();
  const auto first = static_cast<std::uint32_t>(tokens_.size());
  for (const Key key : keys) tokens_.push_back(token_of(key[lead_]));
  std::sort(tokens_.begin() + first, tokens_.end());

  const std::uint32_t pages = (block_.summary().rows - 1) / reader_.page_rows() + 1;
  std::vector<Run> tokens(pages, {first, static_cast<std::uint32_t>(tokens_.size())});
  std::vector<bool> allows_first(pages, true);
  std::vector<std::int64_t> sought;
  for (const std::uint32_t position : shape.primary_key) {
    if (!tells_apart(shape, position)) continue;
    const auto ranks = TH_TRY(ranks_of(position));
    sought.clear();
    for (const Key key : keys) sought.push_back(rank_of(key[position]));
    std::ranges::sort(sought);
    const auto place = [&](auto found) { return first + static_cast<std::uint32_t>(found - sought.begin()); };
    const bool ranks_are_tokens = position == lead_ && shape.type(position) != ColumnType::string;
    for (std::uint32_t page = 0; page < pages; ++page) {
      const Range range = (*ranks)[page];
      const Run inside{place(std::ranges::lower_bound(sought, range.min)),
                       place(std::ranges::upper_bound(sought, range.max))};
      if (inside.size() == 0 || ranks_are_tokens) tokens[page] = inside;
      if (!range.contains(rank_of(keys.front()[position]))) allows_first[page] = false;
    }
  }
  for (std::uint32_t page = 0; page < pages; ++page) {
    const Run rows = Run{page * reader_.page_rows(), block_.summary().rows}.first(reader_.page_rows());
    if (tokens[page].size() > 0) probes_.push_back({rows, tokens[page]});
  }
  return static_cast<std::uint32_t>(std::ranges::count(allows_first, true)) * reader_.page_rows();
}

bool BlockSearch::keeps_pages() const {
  const BlockCache& cache = block_.cache();
  return cache.used_bytes() < std::min(cache.capacity_bytes() / 8, kMostKeptBytes);
}

Result<const ColumnView*> BlockSearch::page_at(std::uint32_t position, std::uint32_t index) {
  open_.resize(block_.summary().columns);
  OpenPage& open = open_[position];
  if (!open.page || open.index != index) {
    open = {index};
    TH_TRY(reader_.load_pages(position, index, {&open.page, 1}, keeps_pages()));
  }
  return &open.page->view();
}

Result<Value> BlockSearch::cell(std::uint32_t row, std::uint32_t position, ColumnType type) {
  if (position >= block_.summary().columns) return Value();
  const std::uint32_t index = row / reader_.page_rows();
  open_.resize(block_.summary().columns);
  OpenPage& open = open_[position];
  if (open.index != index) {
    open = {index, block_.find<OwnedColumn>({PartKind::page, position, index}, Use::in_passing)};
    if (!open.page && !keeps_pages()) {
      open.lone_row.emplace(TH_TRY(reader_.read_rows(position, {&row, 1})),
                            block_.shape().dictionaries[position].get());
      return open.lone_row->view().value_at(0, type);
    }
  }
  return TH_TRY(page_at(position, index))->value_at(row % reader_.page_rows(), type);
}

Result<> BlockSearch::match(const Probe& probe, std::vector<std::uint32_t>& rows) {
  const std::uint32_t page_rows = reader_.page_rows();
  const Run run{probe.rows.begin % page_rows, probe.rows.begin % page_rows + probe.rows.size()};
  TH_CHECK(run.end <= page_rows);
  const ColumnView& column = *TH_TRY(page_at(lead_, probe.rows.begin / page_rows));
  const auto tokens = std::span(tokens_).subspan(probe.tokens.begin, probe.tokens.size());
  const bool text = block_.shape().type(lead_) == ColumnType::string;
  if (text || tokens.size() > kMostPasses) {
    for (std::uint32_t row = run.begin; row < run.end; ++row) {
      if (std::ranges::binary_search(tokens, text ? token_of(column.text_at(row)) : column.values[row]))
        rows.push_back(probe.rows.begin + (row - run.begin));
    }
    return {};
  }
  absl::InlinedVector<std::uint64_t, 64> mask(mask_words(run.size()));
  for (std::size_t at = 0; at < tokens.size(); ++at) {
    if (at > 0 && tokens[at] == tokens[at - 1]) continue;
    fill_mask(run.size(), mask.data());
    keep_inside(column.values, run, {tokens[at], tokens[at]}, mask.data());
    for_each_set(run.size(), mask.data(), [&](std::uint32_t row) { rows.push_back(probe.rows.begin + row); });
  }
  return {};
}

Result<> BlockSearch::find(absl::FunctionRef<void(std::uint32_t, Key)> visit) {
  const Shape& shape = block_.shape();
  std::ranges::sort(probes_, {}, [](const Probe& probe) { return probe.rows.begin; });
  std::vector<std::uint32_t> rows;
  absl::InlinedVector<Value, 8> key(shape.primary_key.back() + 1);
  for (const Probe& probe : std::exchange(probes_, {})) {
    rows.clear();
    TH_TRY(match(probe, rows));
    for (const std::uint32_t row : rows) {
      for (const std::uint32_t position : shape.primary_key)
        key[position] = TH_TRY(cell(row, position, shape.type(position)));
      visit(row, key);
    }
  }
  return {};
}

}  // namespace th::rows
