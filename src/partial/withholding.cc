#include "partial/withholding.h"

#include "base/check.h"

namespace th {
namespace {

// The parts of a call's caps that first replies may take. After a failover there may be more replies than hosts.
constexpr std::uint64_t kWholeDivisor = 2;
constexpr std::uint64_t kNomineesDivisor = 8;
// Holding back less than this saves no more than the headers of a shuffle cost.
constexpr std::uint64_t kLeastShareBytes = 256;
// All hosts together may as well tell this many keys at once: merging them takes less time than three more rounds.
constexpr std::uint64_t kCheapKeys = 16384;

// The ordering by which one of several hosts guesses the winners from its own part of each sum.
abi::Ordering for_a_share(abi::Ordering ordering, const abi::TallyView& tally, std::uint32_t sources) {
  using enum abi::Compare;
  std::erase_if(ordering.conditions,
                [](const abi::Condition& each) { return each.compare == eq || each.compare == ne; });
  for (abi::Condition& condition : ordering.conditions) {
    const bool is_floor = condition.compare == gt || condition.compare == ge;
    if (tally.columns[condition.column].header.merge == abi::Merge::sum && is_floor == (condition.value > 0)) {
      condition.value /= sources;
    }
  }
  return ordering;
}

}  // namespace

Withholding::Withholding(std::span<const abi::TallyView> tallies, Declared declared, std::uint32_t sources,
                         const abi::Budget& budget)
    : tallies_(tallies),
      orderings_(declared.orderings),
      labellings_(declared.labellings != nullptr ? *declared.labellings : std::span<const Labelling>()),
      sources_(std::max(sources, 1U)),
      budget_(budget),
      share_bytes_(sources_ == 1 ? UINT64_MAX
                                 : std::max(budget.call_bytes / kWholeDivisor / sources_, kLeastShareBytes)) {
  for (std::uint32_t position = 0; position < tallies.size(); ++position) {
    if (tallies[position].header.ranking != abi::Ranking::none || ordering_of(position) != nullptr ||
        labelling_of(position) != nullptr) {
      continue;
    }
    whole_bytes_ += encoded_bytes(tallies[position]);
    ++whole_tallies_;
  }
}

const abi::Ordering* Withholding::ordering_of(std::uint32_t position) const {
  const auto found = std::ranges::find(orderings_, position, &abi::Ordering::tally);
  return found == orderings_.end() ? nullptr : &*found;
}

const Labelling* Withholding::labelling_of(std::uint32_t position) const {
  const auto found = std::ranges::find(labellings_, position, &Labelling::tally);
  return found == labellings_.end() ? nullptr : &*found;
}

std::uint64_t Withholding::affordable_keys(const abi::TallyView& tally) const {
  const std::uint64_t merged_bytes_per_key = Footprint::of({&tally, 1}).bytes / tally.size();
  const std::uint64_t keys =
      std::min({budget_.keys, budget_.call_bytes / bytes_per_key(tally), budget_.partial_bytes / merged_bytes_per_key});
  return keys / kNomineesDivisor / orderings_.size() / sources_;
}

Result<TallyRows> Withholding::tell(std::uint32_t position, disclosure::Reply& reply, HeldTallies& held) const {
  const abi::TallyView& tally = tallies_[position];
  const abi::Ordering* const ordering = ordering_of(position);
  disclosure::Withheld withheld{.tally = position, .keys = tally.size(), .bytes_per_key = bytes_per_key(tally)};
  if (const Labelling* const labelling = labelling_of(position)) {
    withheld.pieces = {labelling->own->digest};
    withheld.piece_bytes = labelling->own->size_bytes();
    held.hold(*labelling);
    reply.withheld.push_back(std::move(withheld));
    return {};
  }
  if (tally.size() == 0) return {};
  if (ordering == nullptr) {
    if (whole_bytes_ <= share_bytes_ || encoded_bytes(tally) <= share_bytes_ / whole_tallies_) return all_rows(tally);
    TH_PROBE("tally.withheld");
    held.hold(position);
    reply.withheld.push_back(std::move(withheld));
    return {};
  }

  TH_TRY(check_ordering(*ordering, tally));
  Groups groups(ordering->group, tally);
  const std::uint64_t affordable = affordable_keys(tally);
  const std::uint64_t keep = ordering->keep;
  TallyRows rows;
  if (tally.size() <= std::min(affordable, kCheapKeys / sources_) && !ordering->local) {
    rows = all_rows(tally);
    withheld.suffices = true;
  } else {
    // A host's own winners suffice if a key's score is the same wherever it occurs.
    const bool decides = ordering->local || !ordering->cell_column.empty();
    const std::uint64_t wanted = decides ? keep : groups.size() == 1 ? 4 * keep + 40 : keep + keep / 2 + 4;
    const auto depth = static_cast<std::uint32_t>(std::min(wanted, affordable / groups.size()));
    rows = rows_of(best_of_groups(tally, decides ? *ordering : for_a_share(*ordering, tally, sources_), groups, depth));
    withheld.suffices = decides && depth == keep;
  }
  withheld.ordering = *ordering;
  withheld.groups = groups.size();
  held.hold(position, std::move(groups));
  reply.withheld.push_back(std::move(withheld));
  return rows;
}

}  // namespace th
