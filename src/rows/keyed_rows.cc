#include "rows/keyed_rows.h"

#include "base/check.h"
#include "rows/predicate.h"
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

void KeyedRows::open(const TableVersion& version, const abi::Values& keys, Range window,
                     std::span<const std::uint32_t> positions) {
  version_ = &version;
  keys_ = &keys;
  window_ = window;
  positions_ = positions;
  tokens_ = {};
  if (const auto* integers = std::get_if<std::vector<std::int64_t>>(&keys)) tokens_ = *integers;
  if (const auto* texts = std::get_if<std::vector<std::string>>(&keys)) {
    text_tokens_.clear();
    for (const std::string& text : *texts) text_tokens_.push_back(token_of(text));
    std::ranges::sort(text_tokens_);
    tokens_ = std::span(text_tokens_.begin(), std::ranges::unique(text_tokens_).begin());
  }
  segments_due_ = window.empty() || tokens_.empty() ? 0 : version.layout->segments.size();
  leave();
}

Result<bool> KeyedRows::next(std::span<const ColumnView*> views, std::vector<Run>& runs) {
  while (segments_due_ > 0) {
    const Segment& segment = version_->layout->segments[--segments_due_];
    if (segment.order_reach < window_.min) break;
    if (segment.order.overlaps(window_)) TH_TRY(enter_block(segments_due_, views, runs));
    if (!runs.empty()) return true;
  }
  segments_due_ = 0;
  leave();
  return false;
}

void KeyedRows::leave() {
  owner_ = nullptr;
  key_index_ = nullptr;
  key_column_ = nullptr;
  dead_ = nullptr;
}

Result<> KeyedRows::enter_excerpt(const Segment& segment, std::span<const ColumnView*> views, std::vector<Run>& runs) {
  TH_PROBE("rows_excerpt");
  auto excerpt = std::make_shared<const Excerpt>(TH_TRY(Excerpt::read(segment, shape(), *keys_, window_, positions_)));
  for (std::size_t at = 0; at < excerpt->columns.size(); ++at) views[at] = &excerpt->columns[at].view();
  if (excerpt->rows > 0) runs.push_back({0, excerpt->rows});
  owner_ = std::move(excerpt);
  return {};
}

Result<> KeyedRows::enter_block(std::size_t at_segment, std::span<const ColumnView*> views, std::vector<Run>& runs) {
  leave();
  const auto it_and_newer = std::span(version_->layout->segments).subspan(at_segment);
  const Segment& segment = it_and_newer.front();
  const Block& block = *segment.block;
  auto pinned = block.cached();
  if (!pinned || pinned->loaded_key_index() == nullptr) {
    if (!is_recent(it_and_newer) && block.count_key_miss() <= kExcerptsBeforeIndex)
      return enter_excerpt(segment, views, runs);
  }
  if (!pinned) pinned = block.pin();
  pinned->mark_scanned();

  key_index_ = TH_TRY(pinned->key_index());
  for (const std::int64_t token : tokens_) {
    if (const Run run = key_index_->find(token); run.size() > 0) runs.push_back(run);
  }
  if (!runs.empty() && shape().order && !window_.contains(segment.order)) {
    const Packed& sorted = TH_TRY(pinned->column(*shape().order, RowOrder::by_key))->values;
    for (Run& run : runs) run = narrow(sorted, run, segment.order, window_);
    std::erase_if(runs, [](Run run) { return run.size() == 0; });
  }
  if (runs.empty()) return {};
  // Different strings may share a token.
  if (shape().type(shape().partition) == ColumnType::string)
    key_column_ = TH_TRY(pinned->column(shape().partition, RowOrder::by_key));
  for (std::size_t at = 0; at < positions_.size(); ++at)
    views[at] = TH_TRY(pinned->column(positions_[at], RowOrder::by_key));
  dead_ = segment.dead.get();
  owner_ = std::move(pinned);
  return {};
}

void KeyedRows::thin(Run run, std::uint64_t* mask) const {
  if (key_column_ != nullptr) keep_listed(*key_column_, run, *keys_, mask);
  if (dead_ != nullptr) key_index_->clear_dead(*dead_, run, mask);
}

}  // namespace th::rows
