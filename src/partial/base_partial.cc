#include "partial/base_partial.h"

#include <algorithm>
#include <utility>

#include "partial/merged.h"
#include "partial/tally_sum.h"

namespace th {
namespace {

bool is_local(const abi::TallyView& tally) { return tally.header.ranking == abi::Ranking::local; }

std::uint32_t leaders_of(const abi::TallyView& tally) { return abi::deepen(tally.header.keep, BasePartial::kDepth); }

// Adds these rows of `tally`, whose keys `merged` has.
Result<> add_matches(MergedTally& merged, const abi::TallyView& tally, const KeySet::Matches& matches) {
  Bytes bytes;
  TallyWriter out(1, {&bytes});
  write_rows(out, tally, matches.rows);
  const abi::TallyView chosen = TH_TRY(read_tallies(bytes)).front();
  TH_TRY(merged.expect(chosen));
  return merged.absorb(chosen, matches.numbers);
}

// For a local top that was cut off: writes the base's keys alone. False unless enough of them beat whatever another key
// could score. In the base such a key had no rows, or at most the score of the last leader.
Result<bool> write_leaders(TallyWriter& out, const abi::TallyView& base, const abi::TallyView& further) {
  MergedTally merged(base);
  TH_TRY(merged.add(base, BasePartial::kDepth));
  TH_TRY(merged.expect(further));
  const KeySet::Matches shared = merged.keys().find(further);
  TH_TRY(add_matches(merged, further, shared));
  merged.write(out);

  const abi::Merge merge = base.columns[0].header.merge;
  const Int128 cut = rank_of(merge, base.columns[0].values.wide(base.size() - 1).value());
  const Int128 head_start = merge == abi::Merge::sum ? std::max<Int128>(cut, 0) : 0;
  Int128 ceiling = cut;
  further.columns[0].values.visit([&](auto score) {
    for (std::uint32_t row = 0; row < further.size(); ++row) {
      const Int128 most = head_start + rank_of(merge, score(row));
      if (most > ceiling && !std::ranges::binary_search(shared.rows, row)) ceiling = most;
    }
  });
  const auto is_safe = [&](Int128 score) { return rank_of(merge, score) > ceiling; };
  return std::cmp_greater_equal(std::ranges::count_if(merged.scores(), is_safe), base.header.keep);
}

}  // namespace

Result<BasePartial> BasePartial::of(Partial& partial) {
  const std::shared_ptr<const Tallies> tallies = TH_TRY(partial.freeze());
  // A copy, since a guest's output has room to spare.
  if (std::ranges::none_of(tallies->views(), is_local)) return BasePartial(TH_TRY(Tallies::read(tallies->bytes())));
  return BasePartial(TH_TRY(Tallies::read(rewrite(tallies->views(), [](const abi::TallyView& tally) {
    return is_local(tally) ? best_rows(tally, leaders_of(tally)) : all_rows(tally);
  }))));
}

Result<std::optional<Partial>> BasePartial::plus(Partial further, const abi::Budget& budget) const {
  const std::shared_ptr<const Tallies> added = TH_TRY(further.freeze());
  const std::span<const abi::TallyView> base = tallies_->views();
  if (added->views().size() != base.size()) return std::nullopt;
  Bytes bytes;
  bytes.reserve(tallies_->bytes().size() + added->bytes().size());
  TallyWriter out(base.size(), {&bytes});
  for (std::size_t at = 0; at < base.size(); ++at) {
    if (!is_local(base[at]) || base[at].size() < leaders_of(base[at])) {
      TH_TRY(write_sum(out, base[at], added->views()[at]));
    } else if (!TH_TRY(write_leaders(out, base[at], added->views()[at]))) {
      return std::nullopt;
    }
  }
  Partial sum;
  TH_TRY(sum.add(std::move(bytes), budget));
  return sum;
}

}  // namespace th
