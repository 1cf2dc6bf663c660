#include "partial/taken_rows.h"

#include "base/check.h"

namespace th {

bool TakenRows::take(std::uint32_t position, std::span<const std::int64_t> keys, std::span<const std::int64_t> values) {
  const Rosters::Roster* const roster = rosters_.of(position);
  if (roster == nullptr) return false;
  const auto offered = static_cast<double>(offered_[position] += keys.size());
  if (std::max(offered, expected_rows_ / 2) <= static_cast<double>(roster->most_whole_keys)) return false;
  TH_PROBE("slices.rows_taken");
  return cells_.try_emplace(position, roster->seating, roster->buckets).first->second.add(keys, values);
}

Result<SlicePartial> TakenRows::finish(const SlicePartial& like) {
  const std::span<const abi::TallyView> tallies = like.views();
  const auto unfit = [] {
    return fail(Code::failed, "partials_differ", "rows were offered for a tally that is no top");
  };
  if (!empty() && cells_.rbegin()->first >= tallies.size()) return unfit();
  SlicePartial taken;
  taken.edition_ = rosters_.edition();
  Bytes bytes;
  TallyWriter out(tallies.size(), {&bytes});
  for (std::uint32_t position = 0; position < tallies.size(); ++position) {
    const abi::TallyView& tally = tallies[position];
    const auto cells = cells_.find(position);
    if (cells == cells_.end()) {
      write_rows(out, tally, {});
      continue;
    }
    if (tally.header.ranking == abi::Ranking::none || !Seating::suits(tally)) return unfit();
    const Rosters::Roster& roster = *rosters_.of(position);
    BucketBounds::Sum rest(roster.buckets, abi::Merge::sum);
    cells->second.finish(roster.editions, taken.edition_, rest).write(out, tally.header);
    taken.bounds_.resize(position);
    if (!taken.bounds_.emplace_back(rest.finish())) return unfit();
  }
  taken.tallies_ = TH_TRY(Tallies::read(std::move(bytes)));
  return taken;
}

}  // namespace th
