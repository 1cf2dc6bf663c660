#include "rows/row_selector.h"

#include "rows/kernels.h"
#include "rows/search.h"

namespace th::rows {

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
}

void RowSelector::open(const TableVersion& version, const abi::Values* keys, Range within) {
  version_ = &version;
  keys_ = keys;
  stretches_due_ = {};
  runs_.clear();
  fetched_ = 0;
  window_ = whole_window_ & within;
  const bool hopeless =
      window_.empty() || (keys != nullptr && std::visit([](const auto& list) { return list.empty(); }, *keys));
  memory_due_ = !hopeless && version_->memory_order.overlaps(window_);
  segments_due_ = hopeless || keys != nullptr ? 0 : version_->layout->segments.size();
  if (keys != nullptr) keyed_.open(version, *keys, window_, positions_);
}

void RowSelector::open(std::span<const Stretch> stretches) {
  keys_ = nullptr;
  runs_.clear();
  fetched_ = 0;
  memory_due_ = false;
  segments_due_ = 0;
  stretches_due_ = stretches;
}

void RowSelector::open_arrivals(const MemoryTable& table, Run run, Range within) {
  keys_ = nullptr;
  runs_.clear();
  fetched_ = 0;
  window_ = whole_window_ & within;
  memory_due_ = false;
  segments_due_ = 0;
  if (run.size() > 0 && !window_.empty()) enter_arrivals(table, run, false);
}

Result<Piece> RowSelector::next(std::uint32_t most_rows) {
  while (!runs_.empty() || TH_TRY(next_run())) {
    if (runs_.empty()) continue;
    Run& rest = runs_.back();
    const Run run = rest.first(std::min(most_rows, kPieceRows));
    rest.begin = run.end;
    if (key_column_ == nullptr) fetch_ahead({run.begin, rest.first(kPieceRows).end});
    if (rest.size() == 0) {
      runs_.pop_back();
      fetched_ = 0;
    }
    const std::uint32_t selected = apply_filters(run) ? count_mask(run.size(), mask_.data()) : run.size();
    if (selected > 0) return Piece{run, selected < run.size() ? mask_.data() : nullptr, selected};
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
  while (segments_due_ > 0) {
    const Segment& segment = version_->layout->segments[--segments_due_];
    if (segment.order_reach < window_.min) break;
    if (segment.order.overlaps(window_)) TH_TRY(enter_block(segment));
    if (!runs_.empty()) return true;
  }
  segments_due_ = 0;
  leave();
  return keys_ != nullptr ? keyed_.next({views_.data(), views_.size()}, runs_) : false;
}

void RowSelector::leave() {
  ++source_;
  pinned_ = nullptr;
  key_column_ = nullptr;
  order_column_ = nullptr;
  dead_ = nullptr;
}

std::shared_ptr<const void> RowSelector::owner() const {
  if (keys_ != nullptr) return keyed_.owner();
  return pinned_;
}

void RowSelector::enter_stretch() {
  leave();
  const Stretch& stretch = stretches_due_.front();
  stretches_due_ = stretches_due_.subspan(1);
  for (std::size_t at = 0; at < positions_.size(); ++at) views_[at] = &(*stretch.columns)[positions_[at]];
  window_ = whole_window_ & stretch.orders;
  if (shape_->order && !window_.contains(Range::all())) order_column_ = &(*stretch.columns)[*shape_->order].values;
  if (stretch.run.size() > 0 && !window_.empty()) runs_.push_back(stretch.run);
  if (stretches_due_.empty()) return;
  const Stretch& next = stretches_due_.front();
  for (const std::uint32_t position : positions_) (*next.columns)[position].values.prefetch(next.run.first(kPieceRows));
}

void RowSelector::enter_memory() {
  enter_arrivals(*version_->memory, {0, version_->memory_rows}, window_.contains(version_->memory_order));
  dead_ = version_->memory_dead.get();
}

void RowSelector::enter_arrivals(const MemoryTable& table, Run run, bool all_in_window) {
  leave();
  for (std::size_t at = 0; at < positions_.size(); ++at) views_[at] = &table.column(positions_[at]);
  if (keys_ != nullptr) key_column_ = &table.column(shape_->partition);
  if (shape_->order && !all_in_window) order_column_ = &table.column(*shape_->order).values;
  runs_.push_back(run);
}

Result<> RowSelector::enter_block(const Segment& segment) {
  leave();
  pinned_ = segment.block->pin();
  pinned_->mark_scanned();
  dead_ = segment.dead.get();

  Run run{0, segment.rows};
  if (shape_->order && !window_.contains(segment.order))
    run = narrow(TH_TRY(pinned_->column(*shape_->order, RowOrder::stored))->values, run, segment.order, window_);
  if (run.size() == 0) return {};
  for (std::size_t at = 0; at < positions_.size(); ++at)
    views_[at] = TH_TRY(pinned_->column(positions_[at], RowOrder::stored));
  runs_.push_back(run);
  return {};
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
  if (dead_ != nullptr) dead_->clear_from(run, mask);
  if (thinned) keyed_.thin(run, mask);
  keep_passing(views_.data(), run, mask);
  return true;
}

void RowSelector::keep_passing(const ColumnView* const* views, Run run, std::uint64_t* mask) {
  for (std::size_t at = 0; at < predicates_.size(); ++at) predicates_[at].keep(*views[outputs_ + at], run, mask);
}

}  // namespace th::rows
