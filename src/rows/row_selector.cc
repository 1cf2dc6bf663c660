#include "rows/row_selector.h"

#include "base/check.h"
#include "rows/kernels.h"
#include "rows/search.h"

namespace th::rows {
namespace {

// The newest blocks get a key index at once. An older one earns it, at about the point where the index would have paid.
constexpr std::size_t kRecentSegments = 4;
constexpr std::uint32_t kExcerptsBeforeIndex = 3;

// Small blocks that wait to be merged do not make a large one old.
bool is_recent(std::span<const Segment> it_and_newer) {
  if (it_and_newer.size() <= kRecentSegments) return true;
  const std::uint64_t most_rows = kRecentSegments * it_and_newer.front().rows;
  std::uint64_t rows = 0;
  return std::ranges::all_of(it_and_newer, [&](const Segment& segment) { return (rows += segment.rows) <= most_rows; });
}

}  // namespace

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
  tokens_ = {};
  if (const auto* integers = std::get_if<std::vector<std::int64_t>>(keys)) tokens_ = *integers;
  if (const auto* texts = std::get_if<std::vector<std::string>>(keys)) {
    text_tokens_.clear();
    for (const std::string& text : *texts) text_tokens_.push_back(token_of(text));
    std::ranges::sort(text_tokens_);
    tokens_ = std::span(text_tokens_.begin(), std::ranges::unique(text_tokens_).begin());
  }
  runs_.clear();
  fetched_ = 0;
  window_ = whole_window_ & within;
  const bool hopeless = window_.empty() || (keys_ != nullptr && tokens_.empty());
  memory_due_ = !hopeless && version_->memory_order.overlaps(window_);
  segments_due_ = hopeless ? 0 : version_->layout->segments.size();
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
  return false;
}

void RowSelector::leave() {
  ++source_;
  pinned_ = nullptr;
  excerpt_ = nullptr;
  key_index_ = nullptr;
  key_column_ = nullptr;
  order_column_ = nullptr;
  dead_ = nullptr;
}

std::shared_ptr<const void> RowSelector::owner() const {
  if (excerpt_) return excerpt_;
  return pinned_;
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

Result<> RowSelector::enter_excerpt(const Segment& segment) {
  TH_PROBE("rows_excerpt");
  excerpt_ = std::make_shared<const Excerpt>(TH_TRY(Excerpt::read(segment, *shape_, *keys_, window_, positions_)));
  for (std::size_t at = 0; at < excerpt_->columns.size(); ++at) views_[at] = &excerpt_->columns[at].view();
  if (excerpt_->rows > 0) runs_.push_back({0, excerpt_->rows});
  return {};
}

Result<> RowSelector::enter_block(const Segment& segment) {
  leave();
  const Block& block = *segment.block;
  pinned_ = block.cached();
  if (keys_ != nullptr && (!pinned_ || pinned_->loaded_key_index() == nullptr)) {
    const bool recent = is_recent(std::span(version_->layout->segments).subspan(segments_due_));
    if (!recent && block.count_key_miss() <= kExcerptsBeforeIndex) return enter_excerpt(segment);
  }
  if (!pinned_) pinned_ = block.pin();
  pinned_->mark_scanned();
  dead_ = segment.dead.get();

  const RowOrder order = keys_ != nullptr ? RowOrder::by_key : RowOrder::stored;
  if (keys_ != nullptr) {
    TH_TRY(find_key_runs());
  } else {
    runs_.push_back({0, segment.rows});
  }
  if (!runs_.empty() && shape_->order && !window_.contains(segment.order)) {
    const Packed& sorted = TH_TRY(pinned_->column(*shape_->order, order))->values;
    for (Run& run : runs_) run = narrow(sorted, run, segment.order, window_);
    std::erase_if(runs_, [](Run run) { return run.size() == 0; });
  }
  return runs_.empty() ? Result<>() : load_columns(order);
}

Result<> RowSelector::find_key_runs() {
  key_index_ = TH_TRY(pinned_->key_index());
  for (const std::int64_t token : tokens_) {
    if (const Run run = key_index_->find(token); run.size() > 0) runs_.push_back(run);
  }
  // Different strings may share a token.
  if (!runs_.empty() && shape_->type(shape_->partition) == ColumnType::string) {
    key_column_ = TH_TRY(pinned_->column(shape_->partition, RowOrder::by_key));
  }
  return {};
}

Result<> RowSelector::load_columns(RowOrder order) {
  for (std::size_t at = 0; at < positions_.size(); ++at) {
    views_[at] = TH_TRY(pinned_->column(positions_[at], order));
  }
  return {};
}

// False if there is nothing to apply, and mask_ is not set.
bool RowSelector::apply_filters(Run run) {
  if (predicates_.empty() && key_column_ == nullptr && order_column_ == nullptr && dead_ == nullptr) return false;
  std::uint64_t* mask = mask_.data();
  fill_mask(run.size(), mask);
  if (key_column_ != nullptr) {
    keep_listed(*key_column_, run, *keys_, mask);
    if (count_mask(run.size(), mask) == 0) return true;
  }
  if (order_column_ != nullptr) keep_inside(*order_column_, run, window_, mask);
  if (dead_ != nullptr && key_index_ == nullptr) dead_->clear_from(run, mask);
  if (dead_ != nullptr && key_index_ != nullptr) key_index_->clear_dead(*dead_, run, mask);
  keep_passing(views_.data(), run, mask);
  return true;
}

void RowSelector::keep_passing(const ColumnView* const* views, Run run, std::uint64_t* mask) {
  for (std::size_t at = 0; at < predicates_.size(); ++at) predicates_[at].keep(*views[outputs_ + at], run, mask);
}

}  // namespace th::rows
