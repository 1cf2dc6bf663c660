#include "shard/sums/peak_search.h"

#include <forward_list>

#include "base/check.h"

namespace th::sums {

namespace {

// The peaks of the members of a node that has a span.
struct Opened {
  const Part* part;
  PeakTable table;  // Empty if the node was passed over.
};

bool may_beat(const Part& part, std::span<const Opened> opened, const PeakCells& peaks) {
  return std::ranges::none_of(opened, [&](const Opened& above) {
    const std::span members(above.part->members);
    return std::less_equal()(members.data(), &part) && std::less()(&part, std::to_address(members.end())) &&
           !above.table.beats(&part - members.data(), peaks);
  });
}

}  // namespace

void SeenPeaks::take(const WindowPlan::Span& span, const PeakTable& table) {
  table.raise(span.members, of(span.role));
  table.raise(span.sure, sure);
  const std::vector<Part::Outline>& members = span.part->outlines;
  for (std::uint32_t at = span.inside.begin; at < span.inside.end; ++at) {
    const std::uint32_t first = at;
    while (at < span.inside.end && members[at].is_clean) ++at;
    if (first < at) table.raise({first, at}, sure);
  }
}

Result<> SeenPeaks::read(std::span<const WindowPlan> plans, const Cells& cells, SeriesReader& reader) {
  std::vector<absl::InlinedVector<Opened, 4>> opened(plans.size());
  std::forward_list<Bytes> buffers;
  for (const Index::Level level : {Index::Level::crown, Index::Level::stretch, Index::Level::block}) {
    for (std::size_t shard = 0; shard < plans.size(); ++shard) {
      for (const WindowPlan::Span& span : plans[shard].spans) {
        if (span.part->level != level) continue;
        PeakTable table({}, {});
        grow_to(cells.peaks());
        if (may_beat(*span.part, opened[shard], claimed))
          table = TH_TRY(reader.peaks(*span.series, buffers.emplace_front()));
        grow_to(cells.peaks());
        take(span, table);
        if (level != Index::Level::block) opened[shard].push_back({span.part, table});
      }
    }
  }
  return {};
}

struct PeakSearch::Walk {
  std::uint64_t family;
  rows::Range window;
  SeriesReader& reader;
  Locate locate;
  Scan scan;
};

void SeenPeaks::grow_to(std::size_t cells) {
  for (PeakCells* peaks : {&sure, &claimed, &gone}) peaks->resize(cells, kNoPeak);
}

PeakSearch::PeakSearch(const Cells& cells, SeenPeaks seen, Scanned scanned) : cells_(cells), scanned_(scanned) {
  seen.grow_to(cells.peaks());
  for (std::size_t cell = 0; cell < cells.peaks(); ++cell) {
    Int128& claimed = seen.claimed[cell];
    const bool is_in_doubt = claimed > seen.sure[cell] && claimed <= seen.gone[cell];
    claimed = std::max(claimed, seen.sure[cell]);
    if (!is_in_doubt) seen.sure[cell] = kAboveAll;
  }
  claimed_ = std::move(seen.claimed);
  best_ = std::move(seen.sure);
}

bool PeakSearch::is_settled() const {
  return std::equal(claimed_.begin(), claimed_.end(), best_.begin(), std::less_equal());
}

PeakCells& PeakSearch::best() {
  best_.resize(cells_.peaks(), kAboveAll);
  return best_;
}

PeakCells PeakSearch::finish() && {
  std::ranges::transform(claimed_, best_, claimed_.begin(), std::ranges::min);
  return std::move(claimed_);
}

Result<> PeakSearch::search(const Cover& cover, std::uint64_t family, rows::Range window, SeriesReader* reader,
                            Locate locate, Scan scan) {
  for (const Part& part : cover.parts) TH_TRY(open(part, {family, window, *reader, locate, scan}));
  if (scanned_ == Scanned::seen || is_settled()) return {};
  return scan({.block = nullptr, .orders = window, .role = Role::live}, best());
}

Result<> PeakSearch::open(const Part& part, const Walk& walk) {
  if (!part.orders.overlaps(walk.window) || is_settled()) return {};
  if (part.block != nullptr) return open_block(part, walk);
  const Series* const series = part.node->usable(walk.family);
  if (series == nullptr) {
    for (const Part& member : part.members) TH_TRY(open(member, walk));
    return {};
  }
  Bytes buffer;
  const PeakTable table = TH_TRY(walk.reader.peaks(*series, buffer));
  for (std::uint32_t at = 0; at < part.members.size(); ++at) {
    if (part.members[at].is_clean && walk.window.contains(part.members[at].orders)) table.raise({at, at + 1}, best());
  }
  for (std::uint32_t at = 0; at < part.members.size(); ++at) {
    if (table.beats(at, best())) TH_TRY(open(part.members[at], walk));
  }
  return {};
}

Result<> PeakSearch::open_block(const Part& part, const Walk& walk) {
  const rows::Block& block = *part.block;
  const Series* const series = part.is_scanned ? nullptr : series_of_block(part, walk.family);
  if (part.is_scanned && scanned_ == Scanned::seen) return {};
  const rows::Located at = TH_TRY(walk.locate(block, walk.window));
  if (at.outer.size() == 0) return {};
  if (series == nullptr) return walk.scan({&block, at.outer, walk.window, Role::live, part.dead}, best());

  const std::uint8_t shift = series->place.step_shift;
  std::vector<std::uint32_t> dead;
  if (part.dead != nullptr) part.dead->list(0, dead);
  const auto rows_of = [&](std::uint32_t step) {
    return rows::Run{step << shift, block.summary().rows}.first(1U << shift);
  };
  const rows::Run steps{at.outer.begin >> shift, ((at.outer.end - 1) >> shift) + 1};
  Bytes buffer;
  const PeakTable table = TH_TRY(walk.reader.peaks(*series, buffer));
  for (std::uint32_t step = steps.begin; step < steps.end; ++step) {
    const rows::Run rows = rows_of(step);
    const auto next_dead = std::ranges::lower_bound(dead, rows.begin);
    if (rows.begin >= at.inner.begin && rows.end <= at.inner.end && (next_dead == dead.end() || *next_dead >= rows.end))
      table.raise({step, step + 1}, best());
  }
  for (std::uint32_t step = steps.begin; step < steps.end && !is_settled(); ++step) {
    if (!table.beats(step, best())) continue;
    TH_PROBE("sums.step_searched_for_a_peak");
    TH_TRY(walk.scan({&block, rows_of(step) & at.outer, walk.window, Role::live, part.dead}, best()));
  }
  return {};
}

}  // namespace th::sums
