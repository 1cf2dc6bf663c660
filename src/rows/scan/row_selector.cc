#include "rows/scan/row_selector.h"

#include "base/check.h"
#include "base/contains.h"
#include "rows/block/block_cache.h"
#include "rows/column/kernels.h"
#include "rows/column/search.h"

namespace th::rows {
namespace {

// A block is among the newest if at most this many follow it, with at most this many rows: half of a full block.
constexpr std::size_t kMostNewerSegments = 5;
constexpr std::uint64_t kMostNewerRows = 65'536;
// Four pages.
constexpr std::uint32_t kMostRowsAlwaysWhole = 16'384;
// After this many pages in a row had a selected row, the filter is unlikely to spare a page.
constexpr std::uint32_t kFruitfulPagesToReadAhead = 2;
// To list one row and look it up by itself takes as long as looking up this many in turn.
constexpr std::uint32_t kDecodedAloneOneIn = 10;

bool is_among_newest(std::span<const Segment> newer) {
  if (newer.size() > kMostNewerSegments) return false;
  std::uint64_t rows = 0;
  for (const Segment& segment : newer) rows += segment.rows;
  return rows <= kMostNewerRows;
}

// In a table of many partitions, the newest block holds days. Whole columns of it would be cached for its last hour.
bool is_mostly_outside(const Segment& segment, Range window) {
  return segment.rows > kMostRowsAlwaysWhole && (segment.order & window).spread() < segment.order.spread() / 4;
}

// The pages of a long scan of a large table would leave the cache before another scan came, and to cache a page takes
// longer than to decode it.
bool is_read_once(const Layout& layout, const Segment& segment, Range window) {
  return window.contains(segment.order) && layout.size_bytes > segment.block->cache().capacity_bytes() / 8;
}

}  // namespace

const BoundFilter* indexed_filter(const Shape& shape, std::span<const BoundFilter> filters) {
  const auto count_of = [](const BoundFilter* filter) { return std::visit(std::ranges::size, filter->values); };
  const BoundFilter* best = nullptr;
  for (const BoundFilter& filter : filters) {
    const bool lists = filter.compare == abi::Compare::eq || filter.compare == abi::Compare::in;
    if (!lists || !contains(shape.schema.indexes, filter.column)) continue;
    if (best == nullptr || count_of(&filter) < count_of(best)) best = &filter;
  }
  return best;
}

bool is_of_window(const Shape& shape, const BoundFilter& filter) {
  using enum abi::Compare;
  return shape.order && filter.column == shape.schema.order_by &&
         contains(std::array{eq, lt, le, gt, ge}, filter.compare);
}

RowSelector::RowSelector(std::shared_ptr<const Shape> shape, std::span<const std::uint32_t> positions,
                         std::span<const BoundFilter> filters)
    : shape_(std::move(shape)), outputs_(positions.size()), positions_(positions.begin(), positions.end()) {
  for (const BoundFilter& filter : filters) {
    Predicate predicate(*shape_, shape_->position_of(filter.column).value_or(0), filter.compare, filter.values);
    if (const auto range = predicate.range(); range && predicate.position() == shape_->order) {
      whole_window_ = whole_window_ & *range;
    } else {
      positions_.push_back(predicate.position());
      predicates_.push_back(std::move(predicate));
    }
  }
  views_.resize(positions_.size());
  if (const BoundFilter* indexed = indexed_filter(*shape_, filters)) {
    indexed_position_ = shape_->position_of(indexed->column);
    indexed_values_ = indexed->values;
    std::visit(
        [](auto& list) {
          std::ranges::sort(list);
          list.erase(std::ranges::unique(list).begin(), list.end());
        },
        indexed_values_);
  }
}

void RowSelector::open(const TableVersion& version, const abi::Values* keys, Range within) {
  const std::uint32_t key_position = keys != nullptr ? shape_->partition : indexed_position_.value_or(0);
  if (keys == nullptr && indexed_position_) keys = &indexed_values_;
  version_ = &version;
  keys_ = keys;
  stretches_due_ = {};
  portions_due_ = {};
  selected_ = nullptr;
  runs_.clear();
  pages_.close();
  fetched_ = 0;
  window_ = whole_window_ & within;
  const bool hopeless =
      window_.empty() || (keys != nullptr && std::visit([](const auto& list) { return list.empty(); }, *keys));
  memory_due_ = !hopeless && version_->memory_order.overlaps(window_);
  segments_due_ = hopeless || keys != nullptr ? 0 : version_->layout->segments.size();
  if (keys != nullptr) keyed_.open(version, {key_position, keys, window_, positions_, taker_});
}

Result<> RowSelector::open(const Segment& segment, Run rows) {
  open(std::span<const Stretch>());
  leave();
  dead_ = segment.dead.get();
  // The small blocks of a large table are few, and most of them hold corrections, which most windows overlap.
  if (caching_ == Caching::off && segment.rows <= kMostRowsAlwaysWhole && segment.block->cache().roomy())
    return enter_whole_columns(*segment.block, segment.block->pin(), rows, whole_window_);
  return pages_.open(*segment.block, rows, whole_window_, caching_);
}

void RowSelector::open(std::span<const Stretch> stretches) {
  keys_ = nullptr;
  runs_.clear();
  pages_.close();
  fetched_ = 0;
  memory_due_ = false;
  segments_due_ = 0;
  stretches_due_ = stretches;
  portions_due_ = {};
  selected_ = nullptr;
}

void RowSelector::open(std::span<Portion> portions) {
  open(std::span<const Stretch>());
  portions_due_ = portions;
}

void RowSelector::open_memory(const TableVersion& version, Range within) {
  open(version, nullptr, within);
  segments_due_ = 0;
  keys_ = nullptr;  // An index would lead on to the blocks.
}

Result<Piece> RowSelector::next(std::uint32_t most_rows) {
  while (!runs_.empty() || TH_TRY(next_run())) {
    if (runs_.empty()) continue;
    Run& rest = runs_.back();
    // A page is long enough for the CPU to fetch ahead by itself, and a filter may need little of it.
    const bool paged = pages_.is_open();
    const Run run = rest.first(std::min(most_rows, paged ? kMaskRows : kPieceRows));
    rest.begin = run.end;
    if (key_column_ == nullptr && !paged) fetch_ahead({run.begin, rest.first(kPieceRows).end});
    if (rest.size() == 0) {
      runs_.pop_back();
      fetched_ = 0;
    }
    const std::uint32_t selected = apply_filters(run) ? count_mask(run.size(), mask_.data()) : run.size();
    if (selected == 0) continue;
    if (std::exchange(outputs_due_, false)) TH_TRY(load_outputs(run, selected));
    if (selected_ != nullptr) *selected_ += selected;
    return Piece{run, selected < run.size() ? mask_.data() : nullptr, selected};
  }
  return Piece();
}

void RowSelector::fetch_ahead(Run wanted) {
  wanted.begin = std::clamp(fetched_, wanted.begin, wanted.end);
  for (const ColumnView* view : views_) view->values.prefetch(wanted);
  fetched_ = wanted.end;
}

Result<bool> RowSelector::next_run() {
  if (!stretches_due_.empty()) {
    enter_stretch();
    return true;
  }
  if (std::exchange(memory_due_, false)) {
    enter_memory();
    return true;
  }
  if (!pages_.has_more() && !portions_due_.empty()) {
    TH_TRY(enter_portion());
    return true;
  }
  while (!pages_.has_more() && segments_due_ > 0) {
    segments_due_ = version_->layout->end_of_overlapping(segments_due_, window_);
    if (segments_due_ > 0) TH_TRY(enter_block(version_->layout->segments[--segments_due_]));
    if (!runs_.empty()) return true;
  }
  if (pages_.has_more()) {
    TH_TRY(enter_page());
    return true;
  }
  leave();
  const Run run = keys_ != nullptr ? TH_TRY(keyed_.next({views_.data(), views_.size()})) : Run();
  if (run.size() > 0) runs_.push_back(run);
  return run.size() > 0;
}

void RowSelector::leave() {
  ++source_;
  pinned_ = nullptr;
  pages_.close();
  outputs_due_ = false;
  key_column_ = nullptr;
  order_column_ = nullptr;
  dead_ = nullptr;
  first_row_ = 0;
}

std::shared_ptr<const void> RowSelector::owner() const {
  if (keys_ != nullptr) return keyed_.owner();
  return pages_.is_open() ? pages_.owner() : pinned_;
}

void RowSelector::enter_stretch() {
  leave();
  const Stretch& stretch = stretches_due_.front();
  stretches_due_ = stretches_due_.subspan(1);
  window_ = whole_window_ & stretch.orders;
  enter_apart(stretch.columns->data(), stretch.run);
  if (stretches_due_.empty()) return;
  const Stretch& next = stretches_due_.front();
  for (const std::uint32_t position : positions_) (*next.columns)[position].values.prefetch(next.run.first(kPieceRows));
}

void RowSelector::enter_apart(const ColumnView* columns, Run rows) {
  for (std::size_t at = 0; at < positions_.size(); ++at) views_[at] = &columns[positions_[at]];
  if (shape_->order && !window_.contains(Range::all())) order_column_ = &columns[*shape_->order].values;
  if (rows.size() > 0 && !window_.empty()) runs_.push_back(rows);
}

Result<> RowSelector::enter_portion() {
  leave();
  Portion& portion = portions_due_.front();
  dead_ = portion.dead;
  selected_ = portion.selected;
  window_ = portion.window;
  if (!portion.groups.empty()) {
    enter_group(portion);
    return {};
  }
  portions_due_ = portions_due_.subspan(1);
  if (portion.memory != nullptr) {
    enter_memory(*portion.memory, Range::all(), portion.rows);
  } else if (portion.apart != nullptr) {
    enter_apart(portion.apart, portion.rows);
  } else if (portion.whole) {
    return enter_whole_columns(*portion.block, std::move(portion.whole), portion.rows, window_);
  } else if (portion.pages) {
    pages_ = std::move(*portion.pages);
  } else {
    return pages_.open(*portion.block, portion.rows, window_, Caching::off);
  }
  return {};
}

// Takes the last of its groups off the portion.
void RowSelector::enter_group(Portion& portion) {
  TH_PROBE("rows_group");
  const std::uint32_t earlier = (portion.rows.end - 1) / kGroupRows - portion.rows.begin / kGroupRows;
  for (std::size_t at = 0; at < views_.size(); ++at)
    views_[at] = &static_cast<const OwnedColumn*>(portion.groups[earlier * views_.size() + at].get())->view();
  first_row_ = (portion.rows.end - 1) / kGroupRows * kGroupRows;
  runs_.push_back({std::max(portion.rows.begin, first_row_) - first_row_, portion.rows.end - first_row_});
  portion.rows.end = first_row_;
  if (earlier == 0) portions_due_ = portions_due_.subspan(1);
}

void RowSelector::enter_memory() {
  leave();
  dead_ = version_->memory_dead.get();
  enter_memory(*version_->memory, version_->memory_order, {0, version_->memory_rows});
}

void RowSelector::enter_memory(const MemoryTable& table, Range orders, Run rows) {
  for (std::size_t at = 0; at < positions_.size(); ++at) views_[at] = &table.column(positions_[at]);
  if (keys_ != nullptr && keys_ != &indexed_values_) key_column_ = &table.column(shape_->partition);
  if (shape_->order && !window_.contains(orders)) order_column_ = &table.column(*shape_->order).values;
  runs_.push_back(rows);
}

Result<> RowSelector::enter_block(const Segment& segment) {
  leave();
  dead_ = segment.dead.get();
  if (!is_among_newest(std::span(version_->layout->segments).subspan(segments_due_ + 1)) ||
      is_mostly_outside(segment, window_))
    return pages_.open(*segment.block, {0, segment.rows}, window_,
                       is_read_once(*version_->layout, segment, window_) ? Caching::off : caching_);
  return enter_whole_columns(*segment.block, segment.block->pin(), {0, segment.rows}, window_);
}

Result<> RowSelector::enter_whole_columns(const Block& block, std::shared_ptr<CachedBlock> pinned, Run rows,
                                          Range window) {
  pinned_ = std::move(pinned);
  pinned_->mark_scanned();

  const BlockSummary& summary = block.summary();
  Run run{0, summary.rows};
  if (shape_->order && !window.contains(summary.order))
    run = narrow(TH_TRY(pinned_->column(*shape_->order, RowOrder::stored))->values, run, summary.order, window);
  run = run & rows;
  if (run.size() == 0) return {};
  for (std::size_t at = 0; at < positions_.size(); ++at)
    views_[at] = TH_TRY(pinned_->column(positions_[at], RowOrder::stored));
  runs_.push_back(run);
  return {};
}

Result<> RowSelector::enter_page() {
  TH_PROBE("rows_page");
  ++source_;
  if (std::exchange(outputs_due_, true)) fruitful_pages_ = 0;
  runs_.push_back(pages_.next());
  for (std::size_t at = outputs_; at < positions_.size(); ++at)
    views_[at] = TH_TRY(pages_.column(positions_[at], true));
  return {};
}

// For the first run of a page that has selected rows.
Result<> RowSelector::load_outputs(Run run, std::uint32_t selected) {
  const bool ahead = ++fruitful_pages_ > kFruitfulPagesToReadAhead || unfiltered();
  const auto only = [&] { return few_rows_of_page(run, selected); };
  for (std::size_t at = 0; at < outputs_; ++at) views_[at] = TH_TRY(pages_.column(positions_[at], ahead, only));
  return {};
}

// Those that may be selected, if they are few. mask_ is of the page's first run that has any.
OnlyRows RowSelector::few_rows_of_page(Run run, std::uint32_t selected) {
  if (unfiltered() || selected * kDecodedAloneOneIn > run.size()) return std::nullopt;
  TH_PROBE("rows_few_decoded");
  few_rows_.clear();
  const auto list = [this](Run some, const Mask& mask) {
    const std::size_t before = few_rows_.size();
    const std::size_t after = before + count_mask(some.size(), mask.data());
    few_rows_.resize(after + kVectorSlackBytes / sizeof few_rows_[0]);
    list_set(some, mask.data(), &few_rows_[before]);
    few_rows_.resize(after);
  };
  list(run, mask_);
  Mask mask;
  for (Run rest = runs_.empty() ? Run() : runs_.back(); rest.size() > 0; rest.begin = run.end) {
    run = rest.first(kMaskRows);
    fill_mask(run.size(), mask.data());
    keep_passing(views_.data(), run, mask.data());
    list(run, mask);
  }
  return few_rows_;
}

// False if there is nothing to apply, and mask_ is not set.
bool RowSelector::apply_filters(Run run) {
  const bool thinned = keys_ != nullptr && keyed_.thins();
  if (predicates_.empty() && !thinned && key_column_ == nullptr && order_column_ == nullptr && dead_ == nullptr)
    return false;
  std::uint64_t* mask = mask_.data();
  fill_mask(run.size(), mask);
  if (key_column_ != nullptr) {
    keep_listed(*key_column_, run, *keys_, mask);
    if (count_mask(run.size(), mask) == 0) return true;
  }
  if (order_column_ != nullptr) keep_inside(*order_column_, run, window_, mask);
  const std::uint32_t first_row = pages_.is_open() ? pages_.first_row() : first_row_;
  if (dead_ != nullptr) dead_->clear_from({first_row + run.begin, first_row + run.end}, mask);
  if (thinned) keyed_.thin(run, mask);
  keep_passing(views_.data(), run, mask);
  return true;
}

void RowSelector::keep_passing(const ColumnView* const* views, Run run, std::uint64_t* mask) {
  for (std::size_t at = 0; at < predicates_.size(); ++at) predicates_[at].keep(*views[outputs_ + at], run, mask);
}

}  // namespace th::rows
