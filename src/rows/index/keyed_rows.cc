#include "rows/index/keyed_rows.h"

#include "base/check.h"
#include "base/contains.h"
#include "rows/block/block_reader.h"
#include "rows/column/predicate.h"
#include "rows/column/search.h"
#include "rows/index/key_files.h"
#include "rows/version/excerpt.h"

namespace th::rows {
namespace {

// An old block that is in no key file earns a key index, at about the point where the index would have paid.
constexpr std::uint32_t kExcerptsBeforeIndex = 3;

}  // namespace

void KeyedRows::open(const TableVersion& version, const abi::Values& keys, Range window,
                     std::span<const std::uint32_t> positions) {
  version_ = &version;
  keys_ = &keys;
  window_ = window;
  positions_ = positions;
  if (const auto* integers = std::get_if<std::vector<std::int64_t>>(&keys)) {
    tokens_ = *integers;
  } else {
    sorted_tokens(keys, text_tokens_);
    tokens_ = text_tokens_;
  }
  leave();
  files_due_ = {};
  segments_due_.clear();
  pages_due_.clear();
  if (window.empty() || tokens_.empty()) return;

  const std::vector<Segment>& segments = version.layout->segments;
  const bool filed = version.key_files && version.key_files->reaches(window.min);
  cover_ = filed ? version.key_files->cover_of(version.layout) : nullptr;
  if (cover_) files_due_ = cover_->entries;
  for (std::size_t left = cover_ ? cover_->loose.size() : segments.size(); left-- > 0;) {
    const std::uint32_t at = cover_ ? cover_->loose[left] : static_cast<std::uint32_t>(left);
    if (segments[at].order_reach < window.min) break;
    if (segments[at].order.overlaps(window)) segments_due_.push_back(at);
  }
}

Result<bool> KeyedRows::next(std::span<const ColumnView*> views, std::vector<Run>& runs) {
  while (runs.empty()) {
    leave();
    if (!pages_due_.empty()) {
      enter_page(std::move(pages_due_.back()), views, runs);
      pages_due_.pop_back();
    } else if (!files_due_.empty()) {
      const KeyCover::Entry& entry = files_due_.front();
      files_due_ = files_due_.subspan(1);
      if (entry.orders.overlaps(window_)) TH_TRY(enter_file(entry));
    } else if (!segments_due_.empty()) {
      const std::uint32_t segment = segments_due_.back();
      segments_due_.pop_back();
      TH_TRY(enter_block(segment, views, runs));
    } else {
      return false;
    }
  }
  return true;
}

// All of a file's pages are read before a row of it is given out, so that its blocks can stand in if one is damaged.
Result<> KeyedRows::enter_file(const KeyCover::Entry& entry) {
  entry_ = &entry;
  const std::span<const std::uint32_t> held = entry.file->positions();
  columns_.clear();
  for (const std::uint32_t position : positions_)
    columns_.push_back(static_cast<std::uint32_t>(std::ranges::find(held, position) - held.begin()));
  if (!contains(columns_, held.size())) {
    TH_TRY(list_wanted_rows());
    if (wanted_rows_.empty()) return {};
    const Result<bool> found =
        entry.file->find(tokens_, {wanted_rows_.front().begin, wanted_rows_.back().end}, pages_due_);
    if (found.value_or(false)) return {};
    pages_due_.clear();
    if (!found) version_->key_files->give_up(entry.file, found.error());
  }
  for (const KeyCover::Part& part : entry.parts) {
    if (part.order.overlaps(window_)) segments_due_.push_back(part.segment);
  }
  return {};
}

Result<> KeyedRows::list_wanted_rows() {
  wanted_rows_.clear();
  if (entry_->has_every_block() && window_.contains(entry_->orders)) {
    wanted_rows_.push_back({0, entry_->file->rows()});
    return {};
  }
  for (const KeyCover::Part& part : entry_->parts) {
    if (!part.order.overlaps(window_)) continue;
    Run rows = part.rows;
    if (!window_.contains(part.order)) {
      const Run inside = TH_TRY(BlockReader(*version_->layout->segments[part.segment].block).rows_within(window_));
      rows = {part.rows.begin + inside.begin, part.rows.begin + inside.end};
    }
    if (!wanted_rows_.empty() && wanted_rows_.back().end == rows.begin) {
      wanted_rows_.back().end = rows.end;
    } else if (rows.size() > 0) {
      wanted_rows_.push_back(rows);
    }
  }
  return {};
}

void KeyedRows::enter_page(KeyFile::Found found, std::span<const ColumnView*> views, std::vector<Run>& runs) {
  TH_PROBE("rows_key_page");
  page_ = found.page.get();
  owner_ = std::move(found.page);
  for (std::size_t at = 0; at < columns_.size(); ++at) views[at] = &page_->column(columns_[at]);
  if (wanted_rows_[0].size() == entry_->file->rows()) return runs.push_back(found.places);
  const Range bounds{page_->rows()[found.places.begin], page_->rows()[found.places.end - 1]};
  for (const Run rows : wanted_rows_) {
    const Run run = narrow(page_->rows(), found.places, bounds, {rows.begin, rows.end - 1});
    if (run.size() > 0) runs.push_back(run);
  }
}

void KeyedRows::leave() {
  owner_ = nullptr;
  page_ = nullptr;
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
  const auto it_and_newer = std::span(version_->layout->segments).subspan(at_segment);
  const Segment& segment = it_and_newer.front();
  const Block& block = *segment.block;
  auto pinned = block.cached();
  if (!is_recent(it_and_newer)) {
    if (version_->key_files) version_->key_files->demand(positions_, std::max(window_.min, segment.order.min));
    const bool indexed = pinned && pinned->loaded_key_index() != nullptr;
    if (!indexed && block.count_key_miss() <= kExcerptsBeforeIndex) return enter_excerpt(segment, views, runs);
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
  if (page_ != nullptr) page_->keep_keys(run, *keys_, mask);
  if (page_ != nullptr) page_->clear_dead(run, *entry_->dead, mask);
  if (key_column_ != nullptr) keep_listed(*key_column_, run, *keys_, mask);
  if (dead_ != nullptr) key_index_->clear_dead(*dead_, run, mask);
}

}  // namespace th::rows
