#include "rows/scan/prefetcher.h"

namespace th::rows {
namespace {

// Beyond this, a partition has work enough for its first misses not to matter.
constexpr std::size_t kMostSegments = 6;

void fetch_leading(const Packed& values, Run run) { values.prefetch(run.first(RowSelector::kPieceRows)); }

std::span<const Segment> newest_segments(const Layout& layout) {
  return std::span(layout.segments).last(std::min(kMostSegments, layout.segments.size()));
}

}  // namespace

void Prefetcher::run(std::span<const Target> targets) {
  if (selector_.has_index()) return;
  visits_.reserve(targets.size() * kMostSegments);
  probes_.reserve(targets.size() * kMostSegments);
  fetch_layouts(targets);
  for (const Target& target : targets) list_visits(target);
  for (const Target& target : targets) fetch_memory_table(target);
  fetch_cached_blocks();
  for (const Visit& visit : visits_) list_probe(visit);
  fetch_guesses();
  for (const Probe& probe : probes_) fetch_rows(probe);
  probes_.clear();
  visits_.clear();
}

void Prefetcher::fetch_layouts(std::span<const Target> targets) const {
  for (const Target& target : targets) {
    prefetch(target->layout.get(), offsetof(Layout, key_ranks));
    prefetch(target->memory.get(), 1);
  }
  const Shape& shape = selector_.shape();
  for (const Target& target : targets) {
    const auto segments = newest_segments(*target->layout);
    prefetch(segments.data(), segments.size_bytes());
    const MemoryTable* memory = target->memory.get();
    if (memory == nullptr || target->layout->shape.get() != &shape) continue;
    for (const std::uint32_t position : selector_.positions()) prefetch(&memory->column(position), sizeof(ColumnView));
    if (shape.order) prefetch(&memory->column(*shape.order), sizeof(ColumnView));
  }
}

void Prefetcher::fetch_memory_table(const Target& target) const {
  const TableVersion& version = *target;
  if (version.layout->shape.get() != &selector_.shape() || !version.memory_order.overlaps(selector_.window())) return;
  const Run all{0, version.memory_rows};
  if (const auto order = selector_.shape().order; order && !selector_.window().contains(version.memory_order)) {
    fetch_leading(version.memory->column(*order).values, all);
  }
  for (const std::uint32_t position : selector_.positions())
    fetch_leading(version.memory->column(position).values, all);
}

void Prefetcher::list_visits(const Target& target) {
  for (const Segment& segment : newest_segments(*target->layout)) {
    if (!segment.order.overlaps(selector_.window())) continue;
    segment.block->prefetch();
    visits_.push_back({&segment});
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
    if (order && !selector_.window().contains(visit.segment->order))
      visit.cached->prefetch_column(*order, RowOrder::stored);
  }
}

void Prefetcher::list_probe(const Visit& visit) {
  const std::int64_t start = selector_.window().min;
  const auto order = selector_.shape().order;
  const bool straddles = order && start > visit.segment->order.min;
  const ColumnView* sorted = straddles ? visit.cached->loaded_column(*order, RowOrder::stored) : nullptr;
  const Run all{0, visit.segment->rows};
  probes_.push_back(
      {&visit, sorted != nullptr ? &sorted->values : nullptr, {all, visit.segment->order, start}, all.end});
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
      fetch_leading(column->values, run);
  }
}

}  // namespace th::rows
