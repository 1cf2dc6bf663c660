#include "partial/withholding.h"

#include "base/check.h"
#include "partial/ordering.h"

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

const abi::Ordering* Declared::ordering_of(std::uint32_t position) const {
  const auto found = std::ranges::find(orderings, position, &abi::Ordering::tally);
  return found == orderings.end() ? nullptr : &*found;
}

const Labelling* Declared::labelling_of(std::uint32_t position) const {
  if (labellings == nullptr) return nullptr;
  const auto found = std::ranges::find(*labellings, position, &Labelling::tally);
  return found == labellings->end() ? nullptr : &*found;
}

Withholding::Withholding(const std::shared_ptr<const Tallies>& partial, Declared declared, std::uint32_t sources,
                         const abi::Budget& budget)
    : partial_(partial),
      declared_(declared),
      sources_(std::max(sources, 1U)),
      budget_(budget),
      share_bytes_(sources_ == 1 ? UINT64_MAX
                                 : std::max(budget.call_bytes / kWholeDivisor / sources_, kLeastShareBytes)) {
  const std::span<const abi::TallyView> tallies = partial->views();
  for (std::uint32_t position = 0; position < tallies.size(); ++position) {
    if (tallies[position].header.ranking != abi::Ranking::none || declared.stays(position)) continue;
    whole_bytes_ += encoded_bytes(tallies[position]);
    ++whole_tallies_;
  }
}

RunningTally Withholding::running(std::uint32_t position) const {
  return declared_.running != nullptr ? (*declared_.running)[position] : RunningTally(partial_, position);
}

std::uint64_t Withholding::affordable_keys(const abi::TallyView& tally) const {
  const std::uint64_t merged_bytes_per_key = Footprint::of({&tally, 1}).bytes / tally.size();
  const std::uint64_t keys =
      std::min({budget_.keys, budget_.call_bytes / bytes_per_key(tally), budget_.partial_bytes / merged_bytes_per_key});
  return keys / kNomineesDivisor / declared_.orderings.size() / sources_;
}

Result<> Withholding::tell(std::uint32_t position, TallyWriter& out, disclosure::Reply& reply,
                           HeldTallies& held) const {
  const abi::TallyView& tally = partial_->views()[position];
  disclosure::Withheld withheld{.tally = position, .keys = tally.size(), .bytes_per_key = bytes_per_key(tally)};
  if (declared_.running != nullptr && declared_.stays(position)) held.keep((*declared_.running)[position].lease());
  if (const Labelling* const labelling = declared_.labelling_of(position)) {
    withheld.pieces = {labelling->own->digest};
    withheld.piece_bytes = labelling->own->size_bytes();
    held.hold(*labelling, running(position));
  } else if (const abi::Ordering* const ordering = declared_.ordering_of(position)) {
    return nominate(*ordering, out, reply, held);
  } else if (whole_bytes_ <= share_bytes_ || encoded_bytes(tally) <= share_bytes_ / whole_tallies_) {
    write_rows(out, tally, all_rows(tally));
    return {};
  } else {
    TH_PROBE("tally.withheld");
    held.hold(position);
  }
  reply.withheld.push_back(std::move(withheld));
  write_rows(out, tally, {});
  return {};
}

Result<> Withholding::nominate(const abi::Ordering& ordering, TallyWriter& out, disclosure::Reply& reply,
                               HeldTallies& held) const {
  RunningTally tally = running(ordering.tally);
  const std::size_t keys = tally.size();
  if (keys == 0) return tally.write(out, {}), Result<>();
  using enum RunningTally::Layer;
  TH_TRY(check_ordering(ordering, tally[kBase]));
  const abi::TallyView& like = tally[tally[kBase].size() >= tally[kPatch].size() ? kBase : kPatch];
  const std::uint64_t affordable = affordable_keys(like);
  Contestant contestant(std::move(tally), ordering);
  const std::uint64_t groups = contestant.group_count();
  disclosure::Withheld withheld{.tally = ordering.tally,
                                .keys = keys,
                                .bytes_per_key = bytes_per_key(like),
                                .ordering = ordering,
                                .groups = groups};
  if (keys <= std::min(affordable, kCheapKeys / sources_) && !ordering.local) {
    contestant.tally().write(out);
    withheld.suffices = true;
  } else if (is_census(ordering)) {
    contestant.tally().write(out, {});
  } else {
    // A host's own winners suffice if a key's score is the same wherever it occurs.
    const bool decides = ordering.local || !ordering.cell_column.empty();
    const std::uint64_t keep = ordering.keep;
    const std::uint64_t wanted = decides ? keep : groups == 1 ? 4 * keep + 40 : keep + keep / 2 + 4;
    const auto depth = static_cast<std::uint32_t>(std::min(wanted, affordable / groups));
    TH_TRY(decides
               ? contestant.write_best(out, ordering, depth, Contestant::Best::certain)
               : contestant.write_best(out, for_a_share(ordering, like, sources_), depth, Contestant::Best::likely));
    withheld.suffices = decides && depth == keep;
  }
  held.hold(ordering.tally, std::move(contestant));
  reply.withheld.push_back(std::move(withheld));
  return {};
}

}  // namespace th
