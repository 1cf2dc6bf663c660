#include "rows/scan/key_scan.h"

#include "rows/index/table_keys.h"

namespace th::rows {
namespace {

// Look-ups of one key in one source. More at a time would fall out of the CPU's cache before their use.
constexpr std::size_t kEnoughProbes = 256;
constexpr std::size_t kMostProbesOfTarget = 4096;
constexpr std::int64_t kLeadRows = 1024;
constexpr std::uint32_t kRowsLikeAMiss = 32;
constexpr std::uint32_t kRowsNearGuess = 8;
// Only the RowSelector offers spans. Its cache misses take about as long as adding up half of this many rows.
constexpr std::uint32_t kRowsWorthOffering = 4096;

Run from(std::uint32_t row, Run run) { return {std::max(row, run.begin), run.end}; }

}  // namespace

std::size_t KeyScan::locate(std::span<const Target> targets) {
  targets_.clear();
  sources_.clear();
  stretches_.clear();
  views_.clear();
  next_target_ = stretch_ = end_stretch_ = fetched_stretch_ = fetched_row_ = 0;
  lead_rows_ = 0;

  for (const Target& target : targets) {
    prefetch(target.version->layout.get(), offsetof(Layout, key_ranks));
    if (const MemoryTable* memory = target.version->memory.get()) memory->prefetch_keys(target.tokens);
    targets_.push_back({target.version, target.tokens});
  }
  for (const Target& target : targets) {
    const std::span<const Segment> segments = target.version->layout->segments;
    const auto newest = segments.last(std::min<std::size_t>(segments.size(), kRecentSegments));
    prefetch(newest.data(), newest.size_bytes());
  }
  std::size_t taken = 0;
  for (std::size_t probes = 0; taken < targets_.size() && probes < kEnoughProbes; ++taken) {
    const std::size_t before = sources_.size();
    if (!list_sources(targets_[taken])) targets_[taken].version = nullptr;
    probes += (sources_.size() - before) * targets_[taken].tokens.size();
  }
  targets_.resize(taken);

  pin_blocks();
  for (Source& source : sources_) list_stretches(source);
  guess_starts();
  std::uint32_t kept = 0;
  for (Stretch& stretch : stretches_) {
    Located& target = *stretch.source->target;
    if (target.version == nullptr) continue;
    cut_to_window(stretch);
    if (stretch.run.size() == 0) continue;
    if (!list_views(*stretch.source)) target.version = nullptr;
    if (target.end_stretch == 0) target.first_stretch = kept;
    stretches_[kept] = stretch;
    target.end_stretch = ++kept;
  }
  stretches_.resize(kept);
  fetch_first_rows();
  return taken;
}

bool KeyScan::list_sources(Located& target) {
  const TableVersion& version = *target.version;
  const Shape& shape = selector_.shape();
  if (version.layout->shape.get() != &shape || shape.type(shape.partition) == ColumnType::string) return false;
  const Range window = selector_.window();
  const std::vector<Segment>& segments = version.layout->segments;
  if (segments.size() > kRecentSegments && version.keys && version.keys->all()[0]->reaches(window.min)) return false;
  if (version.memory_order.overlaps(window) && version.memory->may_hold_any(target.tokens)) {
    prefetch(version.memory.get(), 1);
    sources_.push_back({&target});
  }
  std::size_t probes = 0;
  for (auto segment = segments.rbegin(); segment != segments.rend() && segment->order_reach >= window.min; ++segment) {
    if (!segment->order.overlaps(window)) continue;
    if ((probes += target.tokens.size()) > kMostProbesOfTarget) return false;
    segment->block->prefetch();
    sources_.push_back({&target, &*segment});
  }
  return true;
}

void KeyScan::pin_blocks() {
  const Shape& shape = selector_.shape();
  for (const Source& source : sources_) {
    if (source.segment != nullptr) {
      source.segment->block->prefetch_cached();
    } else if (source.target->version != nullptr) {
      prefetch(&source.target->version->memory->column(shape.partition), sizeof(Packed));
    }
  }
  for (Source& source : sources_) {
    if (source.segment == nullptr || source.target->version == nullptr) continue;
    source.cached = source.segment->block->cached();
    if (!source.cached || source.cached->loaded_key_index() == nullptr) source.target->version = nullptr;
  }
  // Apart from the locks above, each of which would wait for the prefetches before it.
  for (const Source& source : sources_) {
    if (source.segment == nullptr || source.target->version == nullptr) continue;
    const KeyIndex* index = source.cached->loaded_key_index();
    source.cached->mark_scanned();
    for (const std::int64_t token : source.target->tokens) index->prefetch(token);
    if (shape.order && !selector_.window().contains(source.segment->order))
      source.cached->prefetch_column(*shape.order, RowOrder::by_key);
  }
}

void KeyScan::list_stretches(Source& source) {
  const TableVersion* version = source.target->version;
  if (version == nullptr) return;
  if (source.segment == nullptr) {
    for (const std::uint32_t position : selector_.positions())
      prefetch(&version->memory->column(position), sizeof(ColumnView));
    stretches_.push_back({&source, {0, version->memory_rows}});
    return;
  }
  const std::size_t before = stretches_.size();
  const KeyIndex& index = *source.cached->loaded_key_index();
  for (const std::int64_t token : source.target->tokens) {
    const Run run = index.find(token);
    if (run.size() > 0) stretches_.push_back({&source, run});
    if (run.size() >= kRowsWorthOffering && selector_.offers_spans()) source.target->version = nullptr;
  }
  if (stretches_.size() == before) return;
  for (const std::uint32_t position : selector_.positions()) source.cached->prefetch_column(position, RowOrder::by_key);

  const Range window = selector_.window();
  const auto order = selector_.shape().order;
  if (!order || window.contains(source.segment->order)) return;
  const ColumnView* sorted = source.cached->loaded_column(*order, RowOrder::by_key);
  if (sorted == nullptr) {
    source.target->version = nullptr;
    return;
  }
  source.sorted = &sorted->values;
  if (window.min <= source.segment->order.min) return;
  for (Stretch& stretch : std::span(stretches_).subspan(before))
    stretch.start = {stretch.run, source.segment->order, window.min};
}

void KeyScan::guess_starts() {
  for (int guesses = 0; guesses < Search::kGuesses; ++guesses) {
    for (Stretch& stretch : stretches_) {
      Search& search = stretch.start;
      if (guesses > 0 && !search.worth_a_guess()) continue;
      const Packed* sorted = stretch.source->sorted;
      if (guesses > 0) search.split_at(*sorted, search.guess());
      if (search.run.size() == 0) continue;
      const std::uint32_t guess = search.guess();
      const Run near = from(guess - std::min(guess, kRowsNearGuess), search.run).first(2 * kRowsNearGuess);
      sorted->prefetch(search.worth_a_guess() ? near : search.run);
    }
  }
}

void KeyScan::cut_to_window(Stretch& stretch) const {
  const Source& source = *stretch.source;
  if (source.sorted == nullptr) return;
  const Range window = selector_.window();
  if (window.min > source.segment->order.min) stretch.run.begin = stretch.start.finish(*source.sorted);
  stretch.run =
      narrow(*source.sorted, stretch.run, source.segment->order & Range{window.min, Range::all().max}, window);
}

bool KeyScan::list_views(Source& source) {
  if (source.first_view) return true;
  source.first_view = static_cast<std::uint32_t>(views_.size());
  bool usable = true;
  for (const std::uint32_t position : selector_.positions()) {
    const ColumnView* view = source.segment != nullptr ? source.cached->loaded_column(position, RowOrder::by_key)
                                                       : &source.target->version->memory->column(position);
    const bool output = views_.size() - *source.first_view < selector_.columns().size();
    usable = usable && view != nullptr && !(output && view->own_codes);
    views_.push_back(view);
  }
  return usable;
}

// Each run lies on pages of its own, and only a tight loop overlaps the walks of the page table.
void KeyScan::fetch_first_rows() const {
  for (std::size_t column = 0; column < selector_.positions().size(); ++column) {
    for (const Stretch& stretch : stretches_) {
      const ColumnView* view = views_[*stretch.source->first_view + column];
      if (view != nullptr) __builtin_prefetch(view->values.data + std::size_t{stretch.run.begin} * view->values.width);
    }
  }
}

std::optional<std::uint64_t> KeyScan::open(const TableVersion& version, std::span<const std::int64_t> tokens) {
  stretch_ = end_stretch_ = 0;
  const auto rest = std::span(targets_).subspan(next_target_);
  const auto target = std::ranges::find(rest, &version, &Located::version);
  if (target == rest.end() || !std::ranges::equal(tokens, target->tokens)) return std::nullopt;
  next_target_ += target - rest.begin();
  row_ = 0;
  stretch_ = target->first_stretch;
  end_stretch_ = target->end_stretch;
  if (fetched_stretch_ < stretch_) {
    fetched_stretch_ = stretch_;
    fetched_row_ = 0;
    lead_rows_ = 0;
  }
  std::uint64_t rows = 0;
  for (std::uint32_t at = stretch_; at < end_stretch_; ++at) rows += stretches_[at].run.size();
  return rows;
}

Piece KeyScan::next(std::uint32_t most_rows) {
  while (stretch_ < end_stretch_) {
    fetch_ahead();
    const Stretch& stretch = stretches_[stretch_];
    const Run run = from(row_, stretch.run).first(std::min(most_rows, RowSelector::kPieceRows));
    row_ = run.end;
    lead_rows_ -= run.size();
    if (run.end == stretch.run.end) {
      ++stretch_;
      row_ = 0;
      lead_rows_ -= kRowsLikeAMiss;
    }
    first_view_ = *stretch.source->first_view;
    const std::uint32_t selected =
        apply_filters(*stretch.source, run) ? count_mask(run.size(), mask_.data()) : run.size();
    if (selected > 0) return {run, selected < run.size() ? mask_.data() : nullptr, selected};
  }
  return {};
}

void KeyScan::fetch_ahead() {
  while (lead_rows_ < kLeadRows && fetched_stretch_ < stretches_.size()) {
    const Stretch& stretch = stretches_[fetched_stretch_];
    const Source& source = *stretch.source;
    Run run = from(fetched_row_, stretch.run);
    if (const TableVersion* version = source.target->version) {
      run = run.first(RowSelector::kPieceRows);
      lead_rows_ += run.size() + (run.end == stretch.run.end ? kRowsLikeAMiss : 0);
      if (source.segment == nullptr) version->memory->column(selector_.shape().partition).values.prefetch(run);
      for (std::size_t at = 0; at < selector_.positions().size(); ++at)
        views_[*source.first_view + at]->values.prefetch(run);
    }
    const bool ends = run.end == stretch.run.end;
    fetched_row_ = ends ? 0 : run.end;
    fetched_stretch_ += ends ? 1 : 0;
  }
}

// False if there is nothing to apply, and mask_ is not set.
bool KeyScan::apply_filters(const Source& source, Run run) {
  if (selector_.unfiltered() && source.segment != nullptr && !source.segment->dead) return false;
  std::uint64_t* mask = mask_.data();
  fill_mask(run.size(), mask);
  if (source.segment == nullptr) {
    const Shape& shape = selector_.shape();
    const TableVersion& version = *source.target->version;
    keep_listed(version.memory->column(shape.partition).values, run, source.target->tokens, mask);
    if (shape.order && !selector_.window().contains(version.memory_order))
      keep_inside(version.memory->column(*shape.order).values, run, selector_.window(), mask);
    if (version.memory_dead) version.memory_dead->clear_from(run, mask);
  } else if (source.segment->dead) {
    source.cached->loaded_key_index()->clear_dead(*source.segment->dead, run, mask);
  }
  selector_.keep_passing(views_.data() + *source.first_view, run, mask);
  return true;
}

}  // namespace th::rows
