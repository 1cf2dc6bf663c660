#include "shard/sums/peak_search.h"

#include "base/check.h"

namespace th::sums {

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

PeakSearch::PeakSearch(const Cells& cells, SeenPeaks seen) : cells_(cells) {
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

Result<> PeakSearch::search(const Cover& cover, std::uint64_t family, rows::Range window, SeriesReader& reader,
                            Locate locate, Scan scan) {
  for (const Part& part : cover.parts) TH_TRY(open(part, {family, window, reader, locate, scan}));
  return {};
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
  const Series* const series = series_of_block(part, walk.family);
  // The window has had its live rows already.
  if (part.is_scanned) return {};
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
