#include "rows/index/keyed_rows.h"

#include "base/check.h"
#include "rows/block/block_reader.h"
#include "rows/column/predicate.h"
#include "rows/index/table_keys.h"
#include "rows/version/excerpt.h"

namespace th::rows {
namespace {

// An old block that is in no key file earns a key index, at about the point where the index would have paid.
constexpr std::uint32_t kExcerptsBeforeIndex = 3;
// With the default block_rows: a key with 256 rows in a cached block is as quick to add up as to look up.
constexpr std::uint32_t kOfferedOneIn = 512;
// A span that a window cuts is offered from a multiple of 8,192 rows on, so that it recurs while the window moves.
constexpr std::uint32_t kCutsInABlock = 16;
// The busiest keys get most corrections, and each makes one span be added up again. So theirs that have had one are no
// longer than this.
constexpr std::uint32_t kBlocksOfALongSpan = 4;
constexpr std::uint32_t kFromTokens = UINT32_MAX;
// More look-ups than these are not fetched ahead, as they would leave the CPU's cache before their use.
constexpr std::size_t kMostPrefetches = 64;

std::shared_ptr<const DeadKeys::Latest> dead_keys_of(const Block& block, std::uint32_t key_position) {
  using Held = std::shared_ptr<const DeadKeys::Latest>;
  const PartId id{PartKind::dead_keys, key_position};
  if (const auto held = block.find<Held>(id)) return *held;
  return *block.keep<Held>(id, std::make_shared<DeadKeys::Latest>(),
                           sizeof(DeadKeys) + block.summary().rows / 8 + kPartBytes);
}

// `rows` has the ascending number of the row at each place.
template <class Rows>
void clear_listed(std::span<const DeadKeys::Row> dead, const Rows& rows, Run places, std::uint64_t* mask) {
  auto next = std::ranges::lower_bound(dead, std::int64_t{rows[places.begin]}, {}, &DeadKeys::Row::row);
  for (; next != dead.end() && next->row <= rows[places.end - 1]; ++next) {
    const std::uint32_t at = first_reaching(rows, {places.begin, places.end - 1}, next->row) - places.begin;
    TH_CHECK(rows[places.begin + at] == next->row);
    mask[at / 64] &= ~(std::uint64_t{1} << (at % 64));
  }
}

}  // namespace

void KeyedRows::open(const TableVersion& version, const Wanted& wanted) {
  version_ = &version;
  wanted_ = wanted;
  if (const auto* texts = std::get_if<std::vector<std::string>>(wanted.keys)) {
    sorted_tokens(*wanted.keys, text_tokens_);
    tokens_ = text_tokens_;
    text_hashes_.assign(tokens_.size(), 0);
    for (const std::string& text : *texts)
      text_hashes_[std::ranges::lower_bound(tokens_, token_of(text)) - tokens_.begin()] += secret_token(text);
  } else {
    const auto* integers = std::get_if<std::vector<std::int64_t>>(wanted.keys);
    tokens_ = integers != nullptr ? std::span(*integers) : std::span<const std::int64_t>();
  }
  files_due_ = {};
  blocks_due_.clear();
  spans_due_.clear();
  dead_keys_source_ = columns_file_ = broken_file_ = nullptr;
  pinned_segment_.reset();
  pinned_ = nullptr;
  span_ = {};
  leave();
  const Range window = wanted.window;
  if (window.empty() || tokens_.empty()) return;

  const std::vector<Segment>& segments = version.layout->segments;
  files_ = version.keys ? version.keys->by(wanted.key_position) : nullptr;
  if (files_ == nullptr) wanted_.taker = nullptr;
  cover_ = files_ != nullptr && files_->reaches(window.min) ? files_->cover_of(*version.layout) : nullptr;
  if (cover_) files_due_ = cover_->entries;
  for (std::size_t left = cover_ ? cover_->loose.size() : segments.size(); left-- > 0;) {
    const std::uint32_t at = cover_ ? cover_->loose[left] : static_cast<std::uint32_t>(left);
    if (segments[at].order_reach < window.min) break;
    if (segments[at].order.overlaps(window)) blocks_due_.push_back({at});
  }
  if ((files_due_.size() + blocks_due_.size()) * tokens_.size() <= kMostPrefetches) prefetch_sources();
}

// Each step is taken for all sources, so that their cache misses overlap.
void KeyedRows::prefetch_sources() const {
  const auto is_due = [this](const KeyCover::Entry& entry) { return entry.orders.overlaps(wanted_.window); };
  for (const SegmentRows& due : blocks_due_) {
    segment(due.segment).block->prefetch();
    prefetch(segment(due.segment).dead.get(), sizeof(RowSet));
  }
  for (const KeyCover::Entry& entry : files_due_) {
    if (!is_due(entry)) continue;
    prefetch(entry.file.get(), sizeof(KeyFile));
    prefetch(entry.parts.data(), std::span(entry.parts).size_bytes());
  }
  for (const SegmentRows& due : blocks_due_) segment(due.segment).block->prefetch_cached();
  for (const KeyCover::Entry& entry : files_due_) {
    for (const std::int64_t token : is_due(entry) ? tokens_ : tokens_.first(0)) entry.file->prefetch(token);
  }
  if (wanted_.key_position != shape().partition) return;
  for (const SegmentRows& due : blocks_due_) {
    const auto cached = segment(due.segment).block->cached();
    const KeyIndex* const index = cached ? cached->loaded_key_index() : nullptr;
    if (index == nullptr) continue;
    for (const std::int64_t token : tokens_) index->prefetch(token);
    for (const std::uint32_t position : wanted_.positions) cached->prefetch_column(position, RowOrder::by_key);
  }
}

Result<Run> KeyedRows::next(std::span<const ColumnView*> views) {
  Run run;
  while (run.size() == 0) {
    leave();
    if (!spans_due_.empty()) {
      span_ = spans_due_.back();
      spans_due_.pop_back();
      const Result<Run> entered = in_page() ? enter_page(views) : TH_TRY(enter_block(views));
      if (!entered) fall_back_on_blocks(entered.error());
      run = entered.value_or(Run());
    } else if (!files_due_.empty()) {
      const KeyCover::Entry& entry = files_due_.front();
      files_due_ = files_due_.subspan(1);
      if (entry.orders.overlaps(wanted_.window)) TH_TRY(plan_file(entry));
    } else if (!blocks_due_.empty()) {
      const SegmentRows due = std::move(blocks_due_.back());
      blocks_due_.pop_back();
      if (!has_keys(due.segment)) continue;
      if (wants_excerpt(due.segment)) {
        run = TH_TRY(enter_excerpt(due, views));
      } else {
        TH_TRY(plan_block(due.segment));
      }
    } else {
      break;
    }
  }
  return run;
}

void KeyedRows::leave() {
  excerpt_ = nullptr;
  text_keys_ = nullptr;
  dead_ = {};
}

// False if the file lacks one of them.
bool KeyedRows::choose_columns(const KeyCover::Entry& entry) {
  if (columns_file_ == &entry) return true;
  columns_file_ = nullptr;
  columns_.clear();
  const std::span<const std::uint32_t> held = entry.file->positions();
  for (const std::uint32_t position : wanted_.positions) {
    const bool told = position == wanted_.key_position && tokens_tell(shape(), position);
    columns_.push_back(told ? kFromTokens
                            : static_cast<std::uint32_t>(std::ranges::find(held, position) - held.begin()));
    if (columns_.back() == held.size()) return false;
  }
  columns_file_ = &entry;
  return true;
}

// Blocks are sorted, so the window is one run of the file's rows, unless blocks overlap or have gone.
Result<> KeyedRows::plan_file(const KeyCover::Entry& entry) {
  if (!choose_columns(entry)) {
    plan_blocks_of(entry);
    return {};
  }
  const Range window = wanted_.window;
  const Run all{0, entry.file->rows()};
  if (entry.has_every_part && window.contains(entry.orders)) return plan_rows_of_file(entry, all, all);
  Run joined;
  Run whole_blocks;
  for (const KeyedPart& part : entry.parts) {
    if (!part.order.overlaps(window)) continue;
    const bool whole = window.contains(part.order);
    Run rows = part.rows;
    if (!whole) {
      const Run inside = TH_TRY(BlockReader(*segment(part.segment).block).rows_within(window));
      if (inside.size() == 0) continue;
      rows = {part.from_block(inside.begin), part.from_block(inside.end)};
    }
    if (joined.end != rows.begin)
      TH_TRY(plan_rows_of_file(entry, std::exchange(joined, rows), std::exchange(whole_blocks, {})));
    joined.end = rows.end;
    if (whole) whole_blocks = {whole_blocks.size() > 0 ? whole_blocks.begin : rows.begin, rows.end};
  }
  return plan_rows_of_file(entry, joined, whole_blocks);
}

Result<> KeyedRows::plan_rows_of_file(const KeyCover::Entry& entry, Run rows, Run whole_blocks) {
  if (rows.size() == 0) return {};
  for (const std::int64_t token : tokens_) {
    const KeySpan span{&entry, 0, token, rows};
    // The page that has an edge is read anyway.
    if (wanted_.taker != nullptr && (rows == whole_blocks || entry.file->pages_of(token, rows).size() > 1)) {
      TH_TRY(plan_in_pieces(span, whole_blocks));
    } else {
      spans_due_.push_back(span);
    }
  }
  return {};
}

// For a file that lacks a column. It still tells which rows of which blocks to read.
void KeyedRows::plan_blocks_of(const KeyCover::Entry& entry) {
  files_->demand(wanted_.positions, std::max(wanted_.window.min, entry.orders.min));
  auto listed = find_in_key_file(*version_->layout, entry, *wanted_.keys, tokens_, wanted_.window);
  if (listed) {
    std::ranges::move(*listed, std::back_inserter(blocks_due_));
    return;
  }
  files_->give_up(entry.file, listed.error());
  for (const KeyedPart& part : entry.parts) {
    if (part.order.overlaps(wanted_.window)) blocks_due_.push_back({part.segment});
  }
}

// A column that was added after the block was made is all null.
bool KeyedRows::has_keys(std::uint32_t at) const {
  return wanted_.key_position == shape().partition || wanted_.key_position < segment(at).block->summary().columns;
}

bool KeyedRows::wants_excerpt(std::uint32_t at) {
  if (is_recent(std::span(version_->layout->segments).subspan(at))) return false;
  const Segment& old = segment(at);
  if (files_ != nullptr) files_->demand(wanted_.positions, std::max(wanted_.window.min, old.order.min));
  const auto cached = old.block->cached();
  const bool indexed = cached && cached->keyed_by(wanted_.key_position).loaded_key_index() != nullptr;
  return !indexed && old.block->count_key_miss() <= kExcerptsBeforeIndex;
}

Result<> KeyedRows::pin(std::uint32_t at) {
  if (pinned_segment_ == at) return {};
  pinned_segment_.reset();
  auto whole = segment(at).block->pin();
  whole->mark_scanned();
  CachedBlock& keyed = whole->keyed_by(wanted_.key_position);
  pinned_ = {std::move(whole), &keyed};
  index_ = TH_TRY(keyed.key_index());
  pinned_segment_ = at;
  return {};
}

Result<> KeyedRows::plan_block(std::uint32_t at) {
  const Segment& block = segment(at);
  TH_TRY(pin(at));
  const bool whole = wanted_.window.contains(block.order);
  const Run all{0, block.rows};
  for (const std::int64_t token : tokens_) {
    const Run places = index_->find(token);
    Run inside = places;
    if (!whole && places.size() > 0) {
      const Packed& orders = TH_TRY(pinned_->column(shape().order.value_or(0), RowOrder::by_key))->values;
      inside = narrow(orders, places, block.order, wanted_.window);
    }
    if (inside.size() == 0) continue;
    KeySpan span{nullptr, at, token, all};
    if (inside.begin > places.begin) span.rows.begin = index_->rows()[inside.begin];
    if (inside.end < places.end) span.rows.end = index_->rows()[inside.end];
    if (wanted_.taker != nullptr && inside.size() >= files_->block_rows() / kOfferedOneIn) {
      TH_TRY(plan_in_pieces(span, span.rows == all ? all : Run()));
    } else {
      spans_due_.push_back(span);
    }
  }
  return {};
}

// Offers the pieces of a span that other windows share: its whole blocks, and on each side most of the rest.
Result<> KeyedRows::plan_in_pieces(KeySpan span, Run whole_blocks) {
  const Run all = span.rows;
  if (all == whole_blocks) return offer(span);
  const std::uint32_t step = std::max(files_->block_rows() / kCutsInABlock, 1U);
  const bool to_the_end = all.end == (span.file != nullptr ? span.file->file->rows() : segment(span.segment).rows);
  Run even{std::min((all.begin + step - 1) / step * step, all.end), to_the_end ? all.end : all.end / step * step};
  even.end = std::max(even.begin, even.end);
  if (whole_blocks.size() == 0) whole_blocks = even;
  const std::array cuts{all.begin,        std::min(even.begin, whole_blocks.begin), whole_blocks.begin,
                        whole_blocks.end, std::max(even.end, whole_blocks.end),     all.end};
  TH_CHECK(std::ranges::is_sorted(cuts));
  for (std::size_t piece = 0; piece + 1 < cuts.size(); ++piece) {
    span.rows = {cuts[piece], cuts[piece + 1]};
    if (piece > 0 && piece + 2 < cuts.size()) {
      TH_TRY(offer(span));
    } else if (span.rows.size() > 0) {
      spans_due_.push_back(span);
    }
  }
  return {};
}

Result<> KeyedRows::offer(const KeySpan& span) {
  if (span.rows.size() == 0) return {};
  const std::uint32_t step = files_->block_rows() * kBlocksOfALongSpan;
  const std::uint32_t cut = (span.rows.begin / step + 1) * step;
  const DeadKeys::Among dead = dead_among(span);
  if (span.file != nullptr && dead.count > 0 && cut < span.rows.end && span.file->file->is_busy(span.token)) {
    TH_TRY(offer({span.file, 0, span.token, {span.rows.begin, cut}}));
    return offer({span.file, 0, span.token, {cut, span.rows.end}});
  }
  SpanName name{
      span.file != nullptr ? span.file->file->id() : pinned_->id(), span.token, 0, dead.hash, dead.count, span.rows};
  if (std::holds_alternative<std::vector<std::string>>(*wanted_.keys))
    name.texts_hash = text_hashes_[std::ranges::lower_bound(tokens_, span.token) - tokens_.begin()];
  if (!TH_TRY(wanted_.taker->take(name, span))) spans_due_.push_back(span);
  return {};
}

// A span's block is pinned.
DeadKeys::Among KeyedRows::dead_among(const KeySpan& span) {
  if (span.file != nullptr) {
    if (std::exchange(dead_keys_source_, span.file) != span.file)
      dead_keys_ = span.file->file->dead_keys().of(version_->layout, span.file->parts, wanted_.key_position);
  } else if (const Segment& block = segment(span.segment); !block.dead) {
    return {};
  } else if (std::exchange(dead_keys_source_, &block) != &block) {
    const KeyedPart only{span.segment, {0, block.rows}};
    dead_keys_ =
        dead_keys_of(*block.block, wanted_.key_position)->of(version_->layout, {&only, 1}, wanted_.key_position);
  }
  return dead_keys_->among(span.token, span.rows);
}

// Enters the first page of the span, and leaves the rest due.
Result<Run> KeyedRows::enter_page(std::span<const ColumnView*> views) {
  const std::shared_ptr<const KeyFile>& file = span_.file->file;
  const Run pages = file->pages_of(span_.token, span_.rows);
  if (pages.size() == 0) return Run();
  if (held_.use_count() != 1) held_ = std::make_shared<HeldPage>();
  KeyPage& page = held_->page;
  if (held_->file != file || held_->index != pages.begin) {
    held_->file = nullptr;
    TH_TRY(pages.size() == 1 ? file->read_or_recall(pages.begin, page) : file->read(pages.begin, page));
    held_->file = file;
    held_->index = pages.begin;
  }
  const Run places = page.places_of(span_.token, span_.rows);
  first_place_ = KeyPage::first_viewed(places);
  if (places.size() > 0) {
    TH_PROBE("rows_key_page");
    TH_CHECK(choose_columns(*span_.file));
    token_view_.values.base = span_.token;
    for (std::size_t at = 0; at < columns_.size(); ++at)
      views[at] = columns_[at] == kFromTokens ? &token_view_ : TH_TRY(page.view(columns_[at], places));
    if (const auto column = file->text_keys()) text_keys_ = TH_TRY(page.view(*column, places));
    dead_ = dead_among(span_);
  }
  if (pages.size() > 1)
    spans_due_.push_back({span_.file, 0, span_.token, {file->first_row_of(pages.begin + 1), span_.rows.end}});
  return Run{places.begin - first_place_, places.end - first_place_};
}

void KeyedRows::fall_back_on_blocks(const Error& cause) {
  if (std::exchange(broken_file_, span_.file) != span_.file) files_->give_up(span_.file->file, cause);
  for (const KeyedPart& part : span_.file->parts) {
    const Run rows = part.rows & span_.rows;
    if (rows.size() > 0 && has_keys(part.segment))
      spans_due_.push_back({nullptr, part.segment, span_.token, {part.to_block(rows.begin), part.to_block(rows.end)}});
  }
}

Result<Run> KeyedRows::enter_block(std::span<const ColumnView*> views) {
  TH_TRY(pin(span_.segment));
  const Segment& block = segment(span_.segment);
  Run places = index_->find(span_.token);
  if (span_.rows.begin > 0) places.begin = first_reaching(index_->rows(), places, span_.rows.begin);
  if (span_.rows.end < block.rows) places.end = first_reaching(index_->rows(), places, span_.rows.end);
  if (places.size() == 0) return places;
  first_place_ = 0;
  if (shape().type(wanted_.key_position) == ColumnType::string)
    text_keys_ = TH_TRY(pinned_->column(wanted_.key_position, RowOrder::by_key));
  token_view_.values.base = span_.token;
  for (std::size_t at = 0; at < wanted_.positions.size(); ++at) {
    const std::uint32_t position = wanted_.positions[at];
    const bool told =
        position == wanted_.key_position && position != shape().partition && tokens_tell(shape(), position);
    views[at] = told ? &token_view_ : TH_TRY(pinned_->column(position, RowOrder::by_key));
  }
  if (block.dead) prefetch(&index_->rows()[places.begin], std::min(places.size(), kMaskRows) * sizeof(std::uint32_t));
  const bool many = wanted_.taker != nullptr && places.size() >= files_->block_rows() / kOfferedOneIn;
  dead_ = many ? dead_among(span_) : DeadKeys::Among{.complete = !block.dead};
  return places;
}

Result<Run> KeyedRows::enter_excerpt(const SegmentRows& due, std::span<const ColumnView*> views) {
  TH_PROBE("rows_excerpt");
  const Segment& block = segment(due.segment);
  const std::vector<std::uint32_t> rows =
      due.rows.empty() ? TH_TRY(find_in_block(block, shape(), wanted_.key_position, *wanted_.keys)) : due.rows;
  const auto excerpt =
      std::make_shared<const Excerpt>(TH_TRY(Excerpt::read(block, shape(), rows, wanted_.window, wanted_.positions)));
  for (std::size_t at = 0; at < excerpt->columns.size(); ++at) views[at] = &excerpt->columns[at].view();
  excerpt_ = excerpt;
  return Run{0, excerpt->rows};
}

std::shared_ptr<const void> KeyedRows::owner() const {
  if (excerpt_) return excerpt_;
  return in_page() ? std::shared_ptr<const void>(held_) : pinned_;
}

void KeyedRows::thin(Run run, std::uint64_t* mask) const {
  if (text_keys_ != nullptr) keep_listed(*text_keys_, run, *wanted_.keys, mask);
  const Run places{first_place_ + run.begin, first_place_ + run.end};
  if (!in_page()) {
    return dead_.complete ? clear_listed(dead_.listed, index_->rows(), places, mask)
                          : index_->clear_dead(*segment(span_.segment).dead, places, mask);
  }
  const Frame& rows = held_->page.rows();
  if (dead_.complete) return clear_listed(dead_.listed, rows, places, mask);
  PartWalk walk(*version_->layout, span_.file->parts);
  keep_if(run.size(), mask, [&](std::uint32_t at) { return walk.find_live(rows[places.begin + at]).has_value(); });
}

}  // namespace th::rows
