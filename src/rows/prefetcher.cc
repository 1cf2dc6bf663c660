#include "rows/prefetcher.h"

namespace th::rows {
namespace {

// Beyond this, a partition has work enough for its first misses not to matter.
constexpr std::size_t kMostSegments = 6;
constexpr std::uint32_t kRowsBesideBookmark = 128;

void fetch_leading(const Packed& values, Run run) { values.prefetch(run.first(RowSelector::kPieceRows)); }

std::span<const Segment> newest_segments(const Layout& layout) {
  return std::span(layout.segments).last(std::min(kMostSegments, layout.segments.size()));
}

}  // namespace

void Prefetcher::run(std::span<const Target> targets) {
  visits_.reserve(targets.size() * kMostSegments);
  probes_.reserve(targets.size() * kMostSegments);
  fetch_layouts(targets);
  for (const Target& target : targets) list_visits(target);
  for (const Target& target : targets) fetch_memory_table(target);
  fetch_cached_blocks();
  for (const Visit& visit : visits_) list_probes(visit);
  fetch_guesses();
  for (const Probe& probe : probes_) fetch_rows(probe);
  probes_.clear();
  visits_.clear();
}

void Prefetcher::fetch_layouts(std::span<const Target> targets) const {
  for (const Target& target : targets) {
    prefetch(target.version->layout.get(), offsetof(Layout, key_ranks));
    prefetch(target.version->memory.get(), 1);
  }
  const Shape& shape = selector_.shape();
  for (const Target& target : targets) {
    const auto segments = newest_segments(*target.version->layout);
    prefetch(segments.data(), segments.size_bytes());
    const MemoryTable* memory = target.version->memory.get();
    if (memory == nullptr || target.version->layout->shape.get() != &shape) continue;
    for (const std::uint32_t position : selector_.positions()) prefetch(&memory->column(position), sizeof(ColumnView));
    if (shape.order) prefetch(&memory->column(*shape.order), sizeof(ColumnView));
  }
}

void Prefetcher::fetch_memory_table(const Target& target) const {
  const TableVersion& version = *target.version;
  if (version.layout->shape.get() != &selector_.shape() || !version.memory_order.overlaps(selector_.window())) return;
  const Run all{0, version.memory_rows};
  if (const auto order = selector_.shape().order; order && !selector_.window().contains(version.memory_order)) {
    fetch_leading(version.memory->column(*order).values, all);
  }
  for (const std::uint32_t position : selector_.positions())
    fetch_leading(version.memory->column(position).values, all);
}

void Prefetcher::list_visits(const Target& target) {
  for (const Segment& segment : newest_segments(*target.version->layout)) {
    if (!segment.order.overlaps(selector_.window())) continue;
    if (target.except != nullptr && target.except->order.contains(segment.order)) continue;
    segment.block->prefetch();
    visits_.push_back({&target, &segment});
  }
}

void Prefetcher::fetch_cached_blocks() {
  for (const Visit& visit : visits_) visit.segment->block->prefetch_cached();
  for (Visit& visit : visits_) visit.cached = visit.segment->block->cached();
  std::erase_if(visits_, [](const Visit& visit) { return !visit.cached; });
  const auto order = selector_.shape().order;
  for (Visit& visit : visits_) {
    for (const std::uint32_t position : selector_.positions())
      visit.cached->prefetch_column(position, RowOrder::stored);
    if (order && (visit.target->except != nullptr || !selector_.window().contains(visit.segment->order)))
      visit.cached->prefetch_column(*order, RowOrder::stored);
  }
}

void Prefetcher::list_probes(const Visit& visit) {
  const std::int64_t start = selector_.window().min;
  if (visit.target->except == nullptr) return list_probes(visit, start, RowSelector::kPieceRows);
  const Range known = visit.target->except->order;
  const Range stored = visit.segment->order;
  if (stored.min < known.min) {
    list_probes(visit, start, kRowsBesideBookmark);
    if (known.min <= stored.max) list_probes(visit, known.min, 0);
  }
  if (stored.max > known.max) list_probes(visit, std::max(start, known.max + 1), kRowsBesideBookmark);
}

void Prefetcher::list_probes(const Visit& visit, std::int64_t start, std::uint32_t wanted_rows) {
  const auto order = selector_.shape().order;
  const bool straddles = order && start > visit.segment->order.min;
  const ColumnView* sorted = straddles ? visit.cached->loaded_column(*order, RowOrder::stored) : nullptr;
  const Run all{0, visit.segment->rows};
  probes_.push_back({&visit,
                     sorted != nullptr ? &sorted->values : nullptr,
                     {all, visit.segment->order, start},
                     all.end,
                     wanted_rows});
}

void Prefetcher::fetch_guesses() {
  for (int guesses = 0; guesses < Search::kGuesses; ++guesses) {
    for (Probe& probe : probes_) {
      if (probe.sorted == nullptr) continue;
      Search& search = probe.search;
      if (guesses > 0 && search.worth_a_guess()) search.split_at(*probe.sorted, search.guess());
      if (search.run.size() > 0) probe.sorted->prefetch({search.guess(), search.guess() + 1});
    }
  }
}

void Prefetcher::fetch_rows(const Probe& probe) const {
  constexpr std::uint32_t kNearRows = 12;
  Run run{probe.search.run.begin, probe.end};
  if (probe.sorted != nullptr && probe.search.run.size() > 0) {
    const std::uint32_t guess = probe.search.guess();
    run.begin = guess - std::min(kNearRows, guess - run.begin);
    fetch_leading(*probe.sorted, {run.begin, std::min(run.end, guess + kNearRows)});
  }
  for (const std::uint32_t position : selector_.positions()) {
    if (const ColumnView* column = probe.visit->cached->loaded_column(position, RowOrder::stored))
      column->values.prefetch(run.first(probe.wanted_rows));
  }
}

}  // namespace th::rows
