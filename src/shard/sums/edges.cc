#include "shard/sums/edges.h"

#include "base/check.h"
#include "base/limits.h"
#include "rows/block/block_cache.h"
#include "rows/column/search.h"

namespace th::sums {
namespace {

// About 8 MiB of a ledger's columns.
constexpr std::uint64_t kMostFetchedRows = 1 << 20;
// A block that covers this much of its table's range is cut by enough windows to be kept decoded.
constexpr std::uint64_t kWideOneIn = 4;
// Those of one partition: two edges in each of a few blocks, and the memory table.
constexpr std::size_t kUsualPortions = 8;
// Orders are spread about evenly, so a cut is seldom farther than this from its guess.
constexpr std::uint32_t kRowsBesideAGuess = 4 * rows::kStripRows;

template <class Reads>
void add_read_of_cut(const rows::Block& block, std::uint32_t position, std::int64_t order, Reads& reads) {
  if (block.recall_cut(order)) return;
  const std::uint32_t guess = rows::Search{{0, block.summary().rows}, block.summary().order, order}.guess();
  reads.push_back({&block, position, {guess - std::min(guess, kRowsBesideAGuess), guess + kRowsBesideAGuess}});
}

// From the first of so many rows that is in the window to the last.
rows::Run hull_inside(const rows::Packed& orders, std::uint32_t rows, rows::Range window) {
  rows::Mask mask;
  rows::fill_mask(rows, mask.data());
  rows::keep_inside(orders, {0, rows}, window, mask.data());
  rows::Run hull;
  for (std::uint32_t word = 0; word < rows::mask_words(rows); ++word) {
    if (mask[word] == 0) continue;
    if (hull.end == 0) hull.begin = 64 * word + std::countr_zero(mask[word]);
    hull.end = 64 * word + std::bit_width(mask[word]);
  }
  return hull;
}

}  // namespace

// Only now, so that an order's own rounds and tries do not count as a second call.
Edges::~Edges() {
  for (const std::uint64_t name : misses_.empty() ? std::span(uncached_) : std::span<std::uint64_t>())
    cache_->note_wanted(name);
}

Result<> Edges::enter(const rows::TableVersion& version) {
  if (cache_ == nullptr && !version.layout->segments.empty()) {
    const rows::BlockHome& home = *version.layout->segments.back().block->home();
    cache_ = home.cache.get();
    block_rows_ = home.env.limits.block_rows;
  }
  const auto& shape = version.layout->shape;
  wide_spread_ = shape->order ? version.layout->orders.spread() / kWideOneIn : UINT64_MAX;
  if (scan_ && &scan_->shape() == shape.get()) return {};
  // Positions and shared codes are the same in all versions of a table, so any of the scans serves all rows.
  scan_ = TH_TRY(rows::TableScan::bind(input_, shape, 0));
  scan_->lend_texts();
  return {};
}

// The newest rows, the late ones and the corrections are in a few blocks that most windows cut.
std::shared_ptr<rows::CachedBlock> Edges::pin_if_busy(const rows::Block& block) const {
  const rows::BlockSummary& summary = block.summary();
  const bool is_busy = summary.order.spread() > wide_spread_ || summary.rows <= block_rows_ / 2;
  if (summary.rows > block_rows_ / 16 && !(is_busy && block.cache().has_spare_room())) return nullptr;
  std::shared_ptr<rows::CachedBlock> whole = block.pin();
  whole->mark_scanned();
  return whole;
}

void Edges::foresee(std::span<const rows::Block* const> blocks, rows::Range window) {
  cuts_.clear();
  const auto order = scan_->shape().order;
  if (!order) return;
  for (const rows::Block* block : blocks) block->prefetch_cached();
  absl::InlinedVector<std::pair<const rows::Block*, std::shared_ptr<rows::CachedBlock>>, 32> busy;
  absl::InlinedVector<rows::ComingRead, 16> reads;
  for (const rows::Block* block : blocks) {
    if (auto whole = pin_if_busy(*block)) {
      busy.emplace_back(block, std::move(whole)).second->prefetch_column(*order, rows::RowOrder::stored);
      continue;
    }
    const rows::Range orders = block->summary().order;
    if (window.min > orders.min) add_read_of_cut(*block, *order, window.min, reads);
    if (window.max < orders.max) add_read_of_cut(*block, *order, window.max + 1, reads);
  }
  rows::prefetch_maps(reads);
  absl::InlinedVector<rows::Bisection, 64> searches;
  for (const auto& [block, whole] : busy) {
    const rows::ColumnView* const column = whole->loaded_column(*order, rows::RowOrder::stored);
    if (column == nullptr) continue;
    const rows::BlockSummary& summary = block->summary();
    const bool cuts_end = window.max < summary.order.max;
    cuts_.push_back({block, window});
    searches.push_back({column->values, 0, window.min > summary.order.min ? summary.rows : 0, window.min});
    searches.push_back(
        {column->values, cuts_end ? 0 : summary.rows, cuts_end ? summary.rows : 0, cuts_end ? window.max + 1 : 0});
  }
  rows::bisect_together(searches);
  for (std::size_t at = 0; at < cuts_.size(); ++at)
    cuts_[at].rows = {searches[2 * at].first, searches[2 * at + 1].first};
}

Result<rows::Run> Edges::cut(const rows::Block& block, rows::Range window) {
  const rows::BlockSummary& summary = block.summary();
  const auto order = scan_->shape().order;
  if (!order || window.contains(summary.order)) return rows::Run{0, summary.rows};
  if (const auto* const known = std::ranges::find(cuts_, &block, &KnownCut::block);
      known != cuts_.end() && known->window.min == window.min && known->window.max == window.max)
    return known->rows;
  const auto whole = pin_if_busy(block);
  if (!whole) return rows::BlockReader(block, rows::Caching::on, &misses_).rows_within(window);
  const rows::Packed& orders = TH_TRY(whole->column(*order, misses_))->values;
  // The end of a window that has moved has passed no row in most blocks.
  const rows::Run rest = narrow(orders, {0, summary.rows}, summary.order, {window.min, INT64_MAX});
  if (rest.size() == 0 || orders[rest.begin] > window.max) return rest.first(0);
  return narrow(orders, rest, {orders[rest.begin], summary.order.max}, window);
}

Result<rows::Located> Edges::locate(const rows::Block& block, rows::Range window) {
  if (!window.overlaps(block.summary().order)) return rows::Located();
  const Result<rows::Run> within = cut(block, window);
  if (within) return rows::Located{*within, *within};
  TH_TRY(rows::unless_missed(within));
  rows::BlockReader reader(block, rows::Caching::on, &misses_);
  const Result<rows::Located> located = reader.locate(window);
  TH_TRY(rows::unless_missed(located));
  if (!located) TH_TRY(reader.ask_for_maps(scan_->positions()));
  return located.value_or(rows::Located());
}

void Edges::add(Tag tag, const rows::Block& block, rows::Run rows, rows::Range window, const rows::RowSet* dead) {
  TH_CHECK(rows.begin <= rows.end && rows.end <= block.summary().rows);
  if (rows.size() == 0 || !window.overlaps(block.summary().order)) return;
  rows::Portion portion{.block = &block, .rows = rows, .window = window, .dead = dead};
  if (!portion.suits_groups()) portion.whole = pin_if_busy(block);
  add(tag, std::move(portion));
}

void Edges::add_memory(Tag tag, const rows::TableVersion& version, rows::Range window) {
  if (!window.overlaps(version.memory_order)) return;
  rows::Run run{0, version.memory_rows};
  const auto order = version.layout->shape->order;
  if (!order || window.contains(version.memory_order)) {
    window = rows::Range::all();
  } else if (run.size() <= rows::kMaskRows) {
    run = hull_inside(version.memory->column(*order).values, run.size(), window);
  }
  if (run.size() > 0)
    add(tag, {.memory = version.memory.get(), .rows = run, .window = window, .dead = version.memory_dead.get()});
}

void Edges::add(Tag tag, const rows::Stretch& stretch) {
  add(tag, {.apart = stretch.columns->data(), .rows = stretch.run, .window = stretch.orders});
}

void Edges::add(Tag tag, rows::Portion portion) {
  TH_CHECK(scan_ != nullptr);
  if (tag >= groups_.size()) groups_.resize(tag + 1);
  listed_rows_ += portion.rows.size();
  portion.selected = counter_;
  groups_[tag].reserve(kUsualPortions);
  groups_[tag].push_back(std::move(portion));
}

Result<> Edges::fetch() {
  absl::InlinedVector<rows::Portion*, 32> portions;
  std::uint64_t fetched_rows = 0;
  for (Group& group : groups_) {
    for (rows::Portion& portion : group) {
      if (fetched_rows + portion.rows.size() > kMostFetchedRows) continue;
      fetched_rows += portion.rows.size();
      portions.push_back(&portion);
    }
  }
  if (portions.empty()) return {};
  TH_TRY(rows::fetch_all(portions, scan_->positions(), misses_));
  for (const rows::Portion* portion : portions) {
    if (const auto name = portion->uncached_name()) uncached_.push_back(*name);
  }
  return {};
}

Result<bool> Edges::next_partition() {
  TH_CHECK(misses_.empty());
  while (next_tag_ < groups_.size() && groups_[next_tag_].empty()) ++next_tag_;
  if (next_tag_ == groups_.size()) return false;
  tag_ = next_tag_++;
  scan_->open(std::span(groups_[tag_]));
  return true;
}

Result<std::uint32_t> Edges::next_chunk(std::uint32_t /*input*/, std::span<std::byte> buffer) {
  return scan_->next(buffer, [](std::uint32_t /*rows*/) { return false; });
}

void Edges::clear() {
  if (scan_) scan_->open(std::span<rows::Portion>());
  groups_.clear();
  listed_rows_ = 0;
  next_tag_ = 0;
}

}  // namespace th::sums
